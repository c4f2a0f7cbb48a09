// Open bugs of stock clients' own calls behind a proxy that loses a reply. All but the last test are expected to fail.
// `repeats.test.ts` shows that the guide's programs are safe from the first two.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { type TestContext, test } from "node:test";
import { type Hash, publicActions } from "viem";
import { post, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { PAYEE } from "./fixtures.ts";

const net = await startDevnet();

type Loss = { method: string; repeats?: boolean };

/** Clients behind a proxy that loses the first reply to `method`. If it `repeats`, it then asks
 * again. Also gives the results that it has lost. */
async function behindProxy(t: TestContext, { method, repeats }: Loss) {
  const lost: unknown[] = [];
  const proxy = createServer(async (incoming, outgoing) => {
    const body = await text(incoming);
    let reply = await post(net.url, body);
    if (body.includes(method) && lost.length === 0) {
      lost.push(reply.result);
      if (!repeats) return void outgoing.writeHead(502).end();
      reply = await post(net.url, body);
    }
    outgoing.writeHead(200, { "content-type": "application/json" }).end(JSON.stringify(reply));
  }).listen(0, "127.0.0.1");
  t.after(() => proxy.close());
  await once(proxy, "listening");
  return { ...clientsOf(`http://127.0.0.1:${(proxy.address() as AddressInfo).port}`), lost };
}

/** `check` must fail with `symptom`. */
function openBug(
  name: string,
  loss: Loss,
  symptom: RegExp,
  check: (clients: ReturnType<typeof clientsOf>) => Promise<unknown>,
) {
  test(`expected to fail: ${name}`, async (t) => {
    await assert.rejects(check(await behindProxy(t, loss)), symptom);
  });
}

openBug(
  "viem does not advise the next nonce for a payment that is made",
  { method: "eth_sendRawTransaction", repeats: true },
  /Try increasing the nonce/,
  ({ viem }) => viem().sendTransaction({ to: PAYEE, value: 1n }),
);

openBug(
  "ethers does not throw for a payment that is made",
  { method: "eth_sendRawTransaction" },
  /502/,
  ({ ethers }) => ethers().sendTransaction({ to: PAYEE, value: 1n }),
);

openBug(
  "a filter skips no change",
  { method: "eth_getFilterChanges" },
  /the filter skipped/,
  async ({ viem, receipt }) => {
    const wallet = viem();
    const reader = wallet.extend(publicActions);
    const filter = await reader.createBlockFilter();
    const { blockHash } = await receipt(await wallet.sendTransaction({ to: PAYEE }));
    assert.ok(
      (await reader.getFilterChanges({ filter })).includes(blockHash),
      "the filter skipped a block",
    );
  },
);

test("a filter skips only what the lost reply held", async (t) => {
  const { viem, receipt, lost } = await behindProxy(t, { method: "eth_getFilterChanges" });
  const wallet = viem();
  const reader = wallet.extend(publicActions);
  const filter = await reader.createBlockFilter();
  const [paidIn, heard]: Hash[][] = [[], []];
  for (let poll = 0; poll < 2; poll++) {
    paidIn.push((await receipt(await wallet.sendTransaction({ to: PAYEE }))).blockHash);
    heard.push(...(await reader.getFilterChanges({ filter })));
  }
  const all = [...(lost[0] as Hash[]), ...heard];
  assert.ok(all.includes(paidIn[0]) && heard.includes(paidIn[1]));
  const blocks = await Promise.all(all.map((blockHash) => reader.getBlock({ blockHash })));
  const parents = blocks.map((block) => block.parentHash);
  assert.deepEqual(parents.slice(1), all.slice(0, -1));
});
