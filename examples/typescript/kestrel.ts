// What a viem wallet needs for Kestrel: the chain, the gateway, sending once, and waiting for an outcome.

import { setTimeout as sleep } from "node:timers/promises";
import {
  type Address,
  BaseError,
  type Hex,
  RpcRequestError,
  TransactionRejectedRpcError,
  createWalletClient,
  defineChain,
  encodeAbiParameters,
  http,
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
  url = process.env.ETH_RPC_URL,
  key = (process.env.PRIVATE_KEY ?? DEV_KEY) as Hex,
) {
  // No nonce manager: a refused transaction takes no nonce, so a local count would leave a gap.
  const account = privateKeyToAccount(key);
  return createWalletClient({ account, chain: kestrel, transport: http(url) }).extend(
    publicActions,
  );
}

/** The ID under which Harrowgate records a withdrawal. */
export function withdrawalId(sender: Address, reference: Hex) {
  const types = parseAbiParameters("uint256, address, bytes32");
  return keccak256(encodeAbiParameters(types, [BigInt(kestrel.id), sender, reference]));
}

/** Signs once, and sends those bytes until the answer is clear. */
export async function send(
  wallet: ReturnType<typeof connect>,
  call: { to: Address; data?: Hex; value?: bigint },
) {
  const request = await wallet.prepareTransactionRequest(call);
  const serializedTransaction = await wallet.signTransaction(request);
  while (true) {
    try {
      return await wallet.sendRawTransaction({ serializedTransaction });
    } catch (cause) {
      const answer =
        cause instanceof BaseError && cause.walk((it) => it instanceof RpcRequestError);
      if (answer instanceof RpcRequestError) {
        const { reason } = (answer.data ?? {}) as { reason?: string };
        // Transports and proxies repeat requests unseen, so even the first try can be a resend.
        if (answer.details.startsWith("already known") || reason === "refused") {
          return keccak256(serializedTransaction);
        }
        if (answer.code === TransactionRejectedRpcError.code) {
          throw new Error(`rejected; keep nonce ${request.nonce} for another try`, { cause });
        }
      }
      await sleep(wallet.pollingInterval);
    }
  }
}

/** Returns the block in which a transaction became final. Throws if it was refused or reverted. */
export async function untilFinal(wallet: ReturnType<typeof connect>, hash: Hex) {
  // An accepted transaction always ends, so never give up and sign it again: both could settle.
  let receipt;
  // A node that is down, cannot tell, or has no receipt yet has said nothing about the transaction.
  while (!(receipt = await wallet.getTransactionReceipt({ hash }).catch(() => undefined))) {
    await sleep(wallet.pollingInterval);
  }
  if ("refusalReason" in receipt) throw new Error(`refused: ${String(receipt.refusalReason)}`);
  if (receipt.status === "reverted") throw new Error("reverted");
  return receipt.blockNumber;
}
