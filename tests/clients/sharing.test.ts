// What the npm package must do that the Python one need not: guard viem's waits, and share signals.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { kestrelTransport } from "kestrel-client/viem";
import { createPublicClient, toHex, zeroAddress, zeroHash } from "viem";
import { eventually } from "../devnet.ts";
import { result, serve } from "./proxy.ts";

test("the package's transport gives no read the answer to an earlier one", async (t) => {
  let asked = 0;
  const url = await serve(t, ({ method, body }) => {
    asked += Number(method === "eth_getTransactionReceipt");
    return result(null, {}, JSON.parse(body).id);
  });
  const client = createPublicClient({ transport: kestrelTransport(url) });
  const read = () => client.getTransactionReceipt({ hash: zeroHash }).catch((it: Error) => it.name);
  const missing = "TransactionReceiptNotFoundError";
  assert.deepEqual(await Promise.all([read(), read()]), [missing, missing]);
  assert.equal(asked, 2);
});

test("viem's wait takes no other receipt for that of a payment which a recovery has lost", async (t) => {
  const own = { hash: zeroHash, from: zeroAddress, to: zeroAddress, nonce: "0x0", value: "0x1" };
  const other = { ...own, hash: `0x${"11".repeat(32)}` };
  let [recovery, head] = [0, 0];
  const url = await serve(t, ({ method, params }) => {
    const answers: Record<string, unknown> = {
      eth_blockNumber: toHex(++head),
      eth_getTransactionByHash: recovery ? null : own,
      eth_getBlockByNumber: { number: params[0], transactions: [other] },
      eth_getTransactionReceipt:
        params[0] === other.hash ? { status: "0x1", blockNumber: "0x1" } : null,
    };
    const reply = result(answers[method] ?? null, { "kestrel-recovery": `${recovery}` });
    if (method === "eth_getTransactionByHash") recovery = 1;
    return reply;
  });
  const client = createPublicClient({ transport: kestrelTransport(url), pollingInterval: 10 });
  await assert.rejects(client.waitForTransactionReceipt({ hash: zeroHash }), /chain does not have/);
});

test("viem's watchers of blocks hear of a recovery, and the head can then be read again", async (t) => {
  let [recovery, head] = [0, 100];
  const url = await serve(t, ({ method }) => {
    const number = toHex(head);
    const block = { number, transactions: [] };
    return result(method === "eth_blockNumber" ? number : block, {
      "kestrel-recovery": `${recovery}`,
    });
  });
  const client = createPublicClient({ transport: kestrelTransport(url), pollingInterval: 50 });
  const [heads, errors] = [new Set<string>(), new Set<string>()];
  const named = (name: string) => ({
    emitOnBegin: true,
    onBlock: () => heads.add(name),
    onBlockNumber: () => heads.add(name),
    onError: (error: Error) => /start any watcher/.test(error.message) && errors.add(name),
  });
  t.after(client.watchBlocks(named("blocks")));
  t.after(client.watchBlockNumber(named("numbers")));
  await eventually("both heads", () => heads.size === 2);
  [recovery, head] = [1, 60];
  await eventually("both errors", () => errors.size === 2);
  await eventually("the head", async () => (await client.getBlockNumber().catch(() => {})) === 60n);
});

test("calls that share a signal leave nothing behind", async (t) => {
  // With no sockets, nothing but the package allocates.
  const program = `
    import { Connection } from "kestrel-client";
    globalThis.fetch = async (_, { body }) => Response.json({ id: JSON.parse(body).id, result: 1 });
    const [connection, { signal }] = [new Connection("http://127.0.0.1:1"), new AbortController()];
    const heapAfter = async (calls) => {
      while (calls--) await connection.request({ method: "eth_chainId" }, { signal });
      for (let turn = 0; turn < 10; turn++) await new Promise((done) => setTimeout(done, 10)), gc();
      return process.memoryUsage().heapUsed;
    };
    const before = await heapAfter(5000);
    console.log(((await heapAfter(40000)) - before) / 40000, signal.aborted);`;
  const flags = ["--expose-gc", "--input-type=module", "--eval", program];
  const bytes = parseFloat((await promisify(execFile)("node", flags)).stdout);
  t.diagnostic(`${bytes} bytes a call`);
  assert.ok(bytes < 30);
});
