// What a viem wallet needs for Kestrel: the chain, the gateway, sending once, and waiting for an outcome.

import { paymentId } from "kestrel-client";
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

/** Signs once, and sends those bytes until they are accepted or rejected. */
export async function send(
  wallet: ReturnType<typeof connect>,
  call: { to: Address; data?: Hex; value?: bigint },
) {
  // Without an ID of its own, an equal payment with the same nonce would be taken for this one.
  const request = await wallet.prepareTransactionRequest({ ...call, accessList: paymentId() });
  const signed = await wallet.signTransaction(request);
  return wallet.transport.connection.deliver(signed).catch((cause) => {
    throw new Error(`keep nonce ${request.nonce} for another try`, { cause });
  });
}

/** Returns the block in which a transaction became final. Throws if it was refused or reverted. */
export async function untilFinal(wallet: ReturnType<typeof connect>, hash: Hex) {
  // An accepted transaction always ends, so never give up and sign it again: both could settle.
  const outcome = await wallet.transport.connection.outcome(hash);
  if (outcome.status === "refused") throw new Error(`refused: ${outcome.reason}`);
  if (outcome.status === "reverted") throw new Error("reverted");
  return outcome.blockNumber;
}
