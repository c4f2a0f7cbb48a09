// What a viem wallet needs for Kestrel: the chain, the gateway, and paying once.

import { kestrelWallet } from "kestrel-client/viem";
import {
  type Address,
  type Hex,
  defineChain,
  encodeAbiParameters,
  keccak256,
  parseAbi,
  parseAbiParameters,
  publicActions,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";

export const kestrel = defineChain({
  id: 7447,
  name: "Kestrel",
  nativeCurrency: { name: "Coin", symbol: "COIN", decimals: 18 },
  rpcUrls: { default: { http: ["http://127.0.0.1:8545"] } },
  contracts: { multicall3: { address: "0xcA11bde05977b3631167028862bE2a173976CA11" } },
  blockTime: 2_000,
  // Nothing on Kestrel is ever replaced, and to check viem would download every block in full.
  supportsTransactionReplacementDetection: false,
});

export const GATEWAY = "0x0000000000000000000000000000000000007447";

export const gatewayAbi = parseAbi([
  "function withdraw(bytes32 ref, bytes32 allocation, string recipient) payable returns (bytes32 id)",
  "function claim(bytes32 deposit, uint256 amount)",
]);

/** The first Anvil and Hardhat account, which a devnet funds. */
const DEV_KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80";

export function connect(
  url = process.env.ETH_RPC_URL ?? kestrel.rpcUrls.default.http[0],
  key = (process.env.PRIVATE_KEY ?? DEV_KEY) as Hex,
) {
  // No nonce manager: a refused transaction takes no nonce, so a local count would leave a gap.
  return kestrelWallet(privateKeyToAccount(key), kestrel, url).extend(publicActions);
}

/** The ID under which Harrowgate records a withdrawal. */
export function withdrawalId(sender: Address, reference: Hex) {
  const types = parseAbiParameters("uint256, address, bytes32");
  return keccak256(encodeAbiParameters(types, [BigInt(kestrel.id), sender, reference]));
}

/**
 * Signs once, and gives the block in which the call is final. Throws if it can never pay.
 *
 * A run that is killed may still pay. The gateway takes no ID twice, so running that again is safe.
 * A plain transfer has no such guard, and needs a `Payer`, which saves what it signs.
 */
export async function pay(
  wallet: ReturnType<typeof connect>,
  call: { to: Address; data?: Hex; value?: bigint },
) {
  const signed = await wallet.signTransaction(await wallet.prepareTransactionRequest(call));
  for (;;) {
    const end = await wallet.transport.connection.settle(signed);
    if (end.verdict === "paid") return end.blockNumber;
    if (end.verdict === "not paid") throw new Error(`not paid: ${end.rejection ?? end.reason}`);
    console.error(`${end.hash} may yet pay: ${end.cause.message}`);
  }
}
