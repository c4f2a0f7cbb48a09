// ethers polls outside any promise that its caller holds, so only a process of its own shows the harm.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { devKey, startDevnet } from "../devnet.ts";
import { failAll, forward, serve } from "./proxy.ts";

const net = await startDevnet();

/** It catches every error that it can, and must end by itself once it destroys its provider. */
const service = (provider: string, key: string) => `
  import { JsonRpcProvider, Wallet } from "ethers";
  import { Connection } from "kestrel-client";
  import { KestrelProvider } from "kestrel-client/ethers";
  const [url, options] = [process.argv[1], { pollingInterval: 50 }];
  const provider = ${provider};
  const wallet = new Wallet("${key}", provider);
  const insist = (attempt) => attempt().catch(() => insist(attempt));
  let errors = 0;
  await provider.on("error", () => errors++);
  await provider.on("pending", () => {});
  await provider.on({ address: wallet.address }, () => {});
  const sent = await insist(() => wallet.sendTransaction({ to: wallet.address, nonce: 0 }));
  const finalized = new Promise((resolve) => provider.once("finalized", resolve));
  const waits = [() => sent.wait(3), () => provider.waitForTransaction(sent.hash, 3)];
  const receipts = await Promise.all(waits.map(insist));
  await insist(() => wallet.sendTransaction({ to: wallet.address, nonce: 1 }));
  await finalized;
  provider.destroy();
  console.log(receipts.map(({ status }) => status).join(), errors > 0);`;

/** The node cannot tell for the second and third call of each method that polls use, and so on. */
async function runBehindBadPolls(t: TestContext, provider: string, key: string) {
  const counts = new Map<string, number>();
  const url = await serve(t, (asked) => {
    const method = /eth_(getTransactionReceipt|blockNumber|getHeader|\w+Filter)/.exec(asked.body);
    const count = counts.get(`${method}`) ?? 0;
    counts.set(`${method}`, count + 1);
    return method && count % 3 ? failAll(asked, -32002, "behind") : forward(net.url, asked);
  });
  return net.run("node", "--input-type=module", "--eval", service(provider, key), url);
}

test("a poll that fails for good is an `error` event, and the waits go on", async (t) => {
  const provider = "new KestrelProvider(new Connection(url, { patienceMs: 0 }), 7447, options)";
  assert.equal(await runBehindBadPolls(t, provider, devKey(0)), "1,1 true");
});

test("the same service dies with ethers' own provider", async (t) => {
  const provider = "new JsonRpcProvider(url, 7447, { ...options, cacheTimeout: -1 })";
  await assert.rejects(runBehindBadPolls(t, provider, devKey(1)), { code: 1, stderr: /behind/ });
});
