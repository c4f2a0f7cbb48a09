import { createConfig } from "ponder";
import { type Hex, erc20Abi } from "viem";

export default createConfig({
  chains: { kestrel: { id: 7447, rpc: process.env.ETH_RPC_URL } },
  contracts: { Token: { chain: "kestrel", abi: erc20Abi, address: process.env.TOKEN as Hex } },
});
