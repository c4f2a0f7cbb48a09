// viem lets equal reads share one request, so an answer can be older than its call.

import assert from "node:assert/strict";
import { test } from "node:test";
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
