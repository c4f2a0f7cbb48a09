// What one payment by each stock client costs a node, in calls and bytes.

import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { promisify } from "node:util";
import { JsonRpcProvider, Wallet } from "ethers";
import {
  type Hex,
  type HttpTransportConfig,
  createWalletClient,
  defineChain,
  http,
  publicActions,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { kestrel } from "../../examples/typescript/kestrel.ts";
import { PAYEE } from "./fixtures.ts";

export interface Call {
  method: string;
  params: unknown[];
  isAnswered?: boolean;
}

/** A proxy in front of `target`. It notes each call, and counts replies as they are on the wire. */
export async function meter(target: string) {
  const cost = { calls: [] as Call[], bytes: 0 };
  const proxy = createServer(async (incoming, outgoing) => {
    const body = await buffer(incoming);
    const calls: Call[] = [JSON.parse(String(body))].flat();
    cost.calls.push(...calls);
    const onward = request(target, { method: "POST", headers: incoming.headers }, (reply) => {
      calls.forEach((call) => (call.isAnswered = true));
      reply.on("data", (chunk: Buffer) => (cost.bytes += chunk.length));
      reply.pipe(outgoing.writeHead(reply.statusCode!, reply.headers));
    });
    onward.on("error", () => outgoing.destroy()).end(body);
    outgoing.on("close", () => outgoing.writableEnded || onward.destroy());
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  return { cost, url: `http://127.0.0.1:${(proxy.address() as AddressInfo).port}` };
}

/** It knows nothing about Kestrel but the chain's ID. */
export function viem(url: string, key: Hex, config?: HttpTransportConfig) {
  const { id, name, nativeCurrency } = kestrel;
  const chain = defineChain({ id, name, nativeCurrency, rpcUrls: { default: { http: [url] } } });
  const account = privateKeyToAccount(key);
  return createWalletClient({ account, chain, transport: http(url, config) }).extend(publicActions);
}

async function payWith(wallet: ReturnType<typeof viem>) {
  const hash = await wallet.sendTransaction({ to: PAYEE, value: 1n });
  return (await wallet.waitForTransactionReceipt({ hash })).status === "success";
}

const WEB3 = `
from kestrel import URL, connect
from web3 import HTTPProvider
w3 = connect(HTTPProvider(URL))
sent = w3.eth.send_transaction({"to": "${PAYEE}", "value": 1})
print(w3.eth.wait_for_transaction_receipt(sent)["status"])`;

/** Each makes one payment on its client's defaults, and says whether its receipt shows success. */
export const payers: Record<string, (url: string, key: Hex) => Promise<boolean>> = {
  viem: (url, key) => payWith(viem(url, key)),
  async "viem, synchronous"(url, key) {
    // On its defaults it would give up after 5 s, which is less than a proof takes.
    const wallet = viem(url, key, { timeout: 60_000 });
    const receipt = await wallet.sendTransactionSync({ to: PAYEE, value: 1n, timeout: 55_000 });
    return receipt.status === "success";
  },
  async ethers(url, key) {
    // Destroying the provider would throw where nobody can catch it, if a poll is under way.
    const wallet = new Wallet(key, new JsonRpcProvider(url));
    const sent = await wallet.sendTransaction({ to: PAYEE, value: 1n });
    return (await sent.wait())?.status === 1;
  },
  async "web3.py"(url, key) {
    const settings = { ETH_RPC_URL: url, PRIVATE_KEY: key, PYTHONPATH: "examples/python" };
    const env = { ...process.env, ...settings };
    return (await promisify(execFile)("python", ["-c", WEB3], { env })).stdout.trim() === "1";
  },
};

/** The same with settings that change how viem waits. */
export const variants: typeof payers = {
  "viem, patient": (url, key) => payWith(viem(url, key, { timeout: 60_000 })),
  "viem, batching": (url, key) => payWith(viem(url, key, { batch: true })),
  /** It keeps reading meanwhile, so that no batch has the wait's calls alone. */
  async "viem, busy"(url, key) {
    const wallet = viem(url, key, { batch: { wait: 300 } });
    const reads: Promise<unknown>[] = [];
    const read = () => reads.push(wallet.getBalance(wallet.account).catch((error) => error));
    const reading = setInterval(read, 100);
    const isPaid = await payWith(wallet).finally(() => clearInterval(reading));
    return isPaid && (await Promise.all(reads)).every((it) => typeof it === "bigint");
  },
};
