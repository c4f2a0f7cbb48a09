// viem lets equal reads share one request, so an answer can be older than its call.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { kestrelTransport } from "kestrel-client/viem";
import { createPublicClient, zeroHash } from "viem";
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
