// Open bugs of restores, forced recoveries and copied hosts.

import assert from "node:assert/strict";
import { cpSync, mkdtempSync, readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { acceptBefore } from "kestrel-client";
import { createPublicClient, createWalletClient, http, publicActions } from "viem";
import { GATEWAY, kestrel } from "../../examples/typescript/kestrel.ts";
import { freePort } from "../clients/clients.ts";
import { PAYEE } from "../clients/fixtures.ts";
import { type Cluster, eventually } from "../devnet.ts";
import { ask, kill, ready, sign, signal, startChain, wallet, wipe, withdrawing } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

/** Starts copies of every folder beside originals that have lost the first store. */
async function startCopies(t: TestContext, hasSecond: boolean) {
  const second = mkdtempSync(join(tmpdir(), "second-"));
  t.after(() => rmSync(second, { recursive: true, force: true, maxRetries: 5 }));
  const stores = hasSecond ? { "second-archive": second } : undefined;
  const chain = await startChain(t, { ledgers: "3", ...stores });
  const originals = chain.cluster.nodes;
  signal(originals, "SIGSTOP");
  const [from, to] = [join(chain.dir, "nodes"), join(chain.dir, "copies")];
  cpSync(from, to, { recursive: true, filter: (path) => !statSync(path).isSocket() });
  // The copies will reach only the first store. They have other ports in place of other hosts.
  const ADDRESS = /127\.0\.0\.1:\d+/g;
  const topology = readFileSync(join(chain.dir, "topology.json"), "utf8");
  const texts = [topology, ...originals.map((node) => readFileSync(node.config, "utf8"))];
  const moved = new Map<string, string>();
  for (const address of new Set(texts.join().match(ADDRESS)))
    moved.set(address, `127.0.0.1:${await freePort()}`);
  const move = (text: string) =>
    text
      .replaceAll(from, to)
      .replaceAll('/archive"', '/away"')
      .replaceAll(second, `${second}-away`)
      .replaceAll("topology.json", "moved.json")
      .replace(ADDRESS, (address) => moved.get(address)!);
  writeFileSync(join(chain.dir, "moved.json"), move(topology));
  const copy: Cluster = JSON.parse(move(JSON.stringify(chain.cluster)));
  copy.nodes.forEach((node, i) => writeFileSync(node.config, move(texts[i + 1])));
  chain.unmountArchive();
  signal(originals, "SIGCONT");
  chain.start(copy.nodes);
  await ready(copy.nodes);

  const acknowledges = async ({ ledger, banks }: Cluster, side: number) => {
    const transfer = { commandId: `side-${side}`, recipient: "bank-02", amount: "0x1" };
    for (const end = Date.now() + 20_000; Date.now() < end; await sleep(200))
      for (const url of ledger)
        if ((await ask(url, "harrowgate_transfer", [transfer], banks[0].token)).result) return true;
  };
  const sides = await Promise.all([chain.cluster, copy].map(acknowledges));
  assert.ok(!sides.every(Boolean), "both the originals and the copies acknowledged a transfer");
}

knownIssues("recovery", {
  "copies of the folders do not serve beside originals that reach no store": (t) =>
    startCopies(t, false),

  "copies and originals do not both serve if each reaches one of two stores": (t) =>
    startCopies(t, true),

  async "a final payment with an acceptBefore can be sent again after a restore"(t) {
    const chain = await startChain(t);
    await chain.pay(wallet(0));
    await chain.backUp();
    const beforeMs = Date.now() + 10_000;
    const fields = { accessList: acceptBefore(beforeMs) };
    need((await chain.pay(wallet(1), fields)).status === "finalized", "a final payment");
    await sleep(beforeMs + 1000 - Date.now());
    await chain.restore();
    await chain.reopen();
    await chain.pay(wallet(2));
    const { raw } = await sign(wallet(1), fields);
    const { error } = await ask(chain.url, "eth_sendRawTransaction", [raw]);
    assert.ok(!error, error?.message);
  },

  async "a final payment that the archive has does not expire in a restore"(t) {
    const chain = await startChain(t, { "proof-latency": "3s", "settle-within": "10s" });
    await chain.pay(wallet(0));
    const { hash, status: before } = await chain.pay(wallet(1));
    await kill(chain.cluster.nodes);
    need(before === "finalized", "a final payment");
    const notBefore = new Date(Date.now() - 10_000).toISOString();
    const followers = chain.nodes("builder", "prover", "verifier", "rpc");
    wipe(followers);
    await sleep(12_000);
    chain.start(followers);
    await chain.restore(["--from-archive", "--not-before", notBefore]);
    await chain.reopen();
    const { status, reason } = await chain.status(hash, /finalized|refused/);
    assert.equal(status, "finalized", `it is now refused with ${reason}`);
  },

  async "stock viem does not call a payment that a restore lost a success"(t) {
    const chain = await startChain(t, { "block-time": "2s" });
    const usual = { ...kestrel, supportsTransactionReplacementDetection: true };
    const options = { account: wallet(1), chain: usual, transport: http(chain.url) };
    const viem = createWalletClient(options).extend(publicActions);
    await chain.pay(wallet(0));
    await kill(chain.nodes("prover"));
    await chain.backUp();
    const hash = await viem.sendTransaction({ to: PAYEE, value: 5n });
    const waiting = viem.waitForTransactionReceipt({ hash, timeout: 90_000 }).catch(() => null);
    await sleep(3000);
    await chain.restore();
    await chain.reopen();
    chain.start(chain.nodes("prover"));
    await sleep(8000);
    await viem.sendTransaction({ to: wallet(2).address, value: 7n });
    const receipt = await waiting;
    const isMistaken = receipt?.status === "success" && receipt.transactionHash !== hash;
    assert.ok(!isMistaken, "its wait returned the receipt of the wallet's next payment");
  },

  async "a stock viem watcher at /wallet hears an event after a restore, or an error"(t) {
    const chain = await startChain(t);
    const allocation = await chain.allocate("5");
    const head = async () => Number(await chain.read("eth_blockNumber"));
    let [events, errors] = [0, 0];
    const transport = http(`${chain.url}/wallet`);
    const stop = createPublicClient({ transport, pollingInterval: 500 }).watchEvent({
      address: GATEWAY,
      fromBlock: 1n,
      onLogs: (logs) => (events += logs.length),
      onError: () => errors++,
    });
    t.after(stop);
    await chain.backUp();
    await sleep(25_000);
    const lostHead = await head();
    await chain.restore();
    await chain.reopen();
    await chain.pay(wallet(0));
    errors = 0;
    const { blockNumber } = await chain.pay(wallet(1), withdrawing(allocation));
    need(Number(blockNumber) < lostHead, "an event below the lost head");
    await eventually("the lost head", async () => (await head()) > lostHead + 10);
    assert.ok(events + errors > 0, "it skipped the event in silence");
  },
});
