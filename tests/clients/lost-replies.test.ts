// Open bugs of stock clients' own calls behind a proxy that loses a reply. Each test is expected to fail.
// `repeats.test.ts` shows that the guide's programs are safe from the first two.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { publicActions } from "viem";
import { post, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { PAYEE } from "./fixtures.ts";

const net = await startDevnet();

/** `check` must fail with `symptom`, behind a proxy that loses the first reply to `method`.
 * If it `repeats`, it then asks again. */
function openBug(
  name: string,
  { method, repeats }: { method: string; repeats?: boolean },
  symptom: RegExp,
  check: (clients: ReturnType<typeof clientsOf>) => Promise<unknown>,
) {
  test(`expected to fail: ${name}`, async (t) => {
    let calls = 0;
    const proxy = createServer(async (incoming, outgoing) => {
      const body = await text(incoming);
      let reply = JSON.stringify(await post(net.url, body));
      if (body.includes(method) && calls++ === 0) {
        if (!repeats) return void outgoing.writeHead(502).end();
        reply = JSON.stringify(await post(net.url, body));
      }
      outgoing.writeHead(200, { "content-type": "application/json" }).end(reply);
    }).listen(0, "127.0.0.1");
    t.after(() => proxy.close());
    await once(proxy, "listening");
    await assert.rejects(
      check(clientsOf(`http://127.0.0.1:${(proxy.address() as AddressInfo).port}`)),
      symptom,
    );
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
