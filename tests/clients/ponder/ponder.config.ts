import { Connection } from "kestrel-client";
import { kestrelTransport } from "kestrel-client/viem";
import { createConfig } from "ponder";
import { type Hex, erc20Abi } from "viem";
import { privateKeyToAccount } from "viem/accounts";

const { ETH_RPC_URL: url, AUDITOR: key } = process.env;
const viewer = key && privateKeyToAccount(key as Hex);
const rpc = viewer ? kestrelTransport(new Connection(url!, { viewer })) : url;

export default createConfig({
  chains: { kestrel: { id: 7447, rpc } },
  contracts: { Token: { chain: "kestrel", abi: erc20Abi, address: process.env.TOKEN as Hex } },
});
