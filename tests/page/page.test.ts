// The operator's page, in the order of one bad day. The tests share a devnet and a tab.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { type Hex, parseEther, toHex } from "viem";
import { GATEWAY, connect, gatewayAbi, withdrawalId } from "../../examples/typescript/kestrel.ts";
import { PATIENCE_MS, devKey, eventually, post, request, startDevnet } from "../devnet.ts";

const net = await startDevnet({ verifiers: "2", "block-time": "50ms", "proof-latency": "100ms" });
const wallet = connect(net.url, devKey(0));
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
after(() => browser.close());
const page = await browser.newPage();
page.setDefaultTimeout(PATIENCE_MS);
const [errors, origins] = [[] as string[], new Set<string>()];
page.on("pageerror", (error) => errors.push(error.message));
page.on("console", (message) => message.type() === "error" && errors.push(message.text()));
page.on("request", (request) => origins.add(new URL(request.url()).origin));
await page.goto(net.url);

const sees = (id: string, text: string | RegExp) =>
  page.locator(`#${id}`).filter({ hasText: text }).waitFor();
const signal = (role: string, name: NodeJS.Signals, most = Infinity) =>
  net.cluster.nodes
    .filter((node) => node.role === role)
    .slice(0, most)
    .forEach((node) => process.kill(node.pid, name));

async function search(query: string) {
  await page.getByRole("searchbox").fill(query);
  await page.keyboard.press("Enter");
}

let references = 0;
async function withdraw(allocation: Hex, recipient: string, number = ++references, gas = 200_000n) {
  const reference = toHex(number, { size: 32 });
  const args = [reference, allocation, recipient] as const;
  const call = { address: GATEWAY, abi: gatewayAbi, functionName: "withdraw", args } as const;
  const hash = await wallet.writeContract({ ...call, value: parseEther("1.5"), gas });
  return { hash, id: withdrawalId(wallet.account.address, reference) };
}

test("an idle chain is running, with every node ready", async () => {
  await sees("verdict", /Running\s*Waiting for transactions/);
  await eventually(
    "every node",
    async () => (await page.locator(".chip.ready").count()) === net.cluster.nodes.length,
  );
  await sees("nodes", "ledger-1 leads");
});

test("a withdrawal is found by its ID, and followed until it is final", async () => {
  const allocation = await net.allocate("10");
  signal("verifier", "SIGSTOP");
  const { hash, id } = await withdraw(allocation, "bank-02");
  await sees("pipeline", "Confirming");
  await sees("verdict", /Stalled\s*Waiting for a verifier of/);
  await search(` ${id.toUpperCase()} `);
  await sees("story", /Withdrawal\s*proposed/);
  await sees("story", `1.5 coins to bank-02, from allocation ${allocation}`);
  signal("verifier", "SIGCONT");
  await sees("story", /Withdrawal\s*finalized/);
  await sees("story", hash);
  assert.equal(await page.locator(".steps .done").count(), 4);
  await sees("pipeline", "Final");
  await page.locator("#latency circle.p99").waitFor();
});

test("a refusal is counted and explained, and a sender's text stays text", async () => {
  const markup = `<img src=x onerror=alert(1)><b>"&amp;`;
  const { id } = await withdraw(toHex(7, { size: 32 }), markup);
  await page.getByRole("link", { name: "Latest allocation_missing" }).click();
  await sees("story", /refused.*allocation_missing/);
  await sees("story", markup);
  assert.equal(await page.locator("#story img, #story b").count(), 0);

  await search(markup);
  await sees("story", `${markup}Close`);
  await search(id);
  await sees("story", /Withdrawal\s*refused/);
  await search(toHex(1, { size: 32 }));
  await sees("story", "The log has no transaction");
  await page.getByRole("link", { name: "Close" }).click();
  await page.locator("#story").waitFor({ state: "hidden" });
});

test("an open search follows an ID through a refusal and a revert, until it settles", async () => {
  const [allocation, number] = [await net.allocate("10"), ++references];
  const { id } = await withdraw(allocation, "bank-03", number);
  await search(id);
  await sees("story", /Withdrawal\s*refused.*wrong_recipient/);
  await withdraw(allocation, "bank-02", number, 25_000n);
  await sees("story", /Withdrawal\s*reverted/);
  const { hash } = await withdraw(allocation, "bank-02", number);
  await sees("story", RegExp(`Withdrawal\\s*finalized.*${hash}`));
});

test("empty blocks do not push the others out of the timeline", async () => {
  const head = () => wallet.getBlockNumber({ cacheTime: 0 });
  const from = await head();
  await eventually("ten empty blocks", async () => (await head()) > from + 10n);
  const { finalized } = (await post(net.url, request("kestrel_getOverview"))).result.timeline;
  const rows: { transactions: number; refusals: number }[] = finalized;
  const empty = rows.filter((row) => row.transactions + row.refusals === 0);
  assert.deepEqual(empty, rows.slice(-1));
  assert.ok(rows.length > 1);
});

test("a freeze rewinds the block that was in flight", async () => {
  const allocation = await net.allocate("10");
  signal("verifier", "SIGSTOP");
  await search((await withdraw(allocation, "bank-02")).id);
  await sees("story", /Withdrawal\s*proposed/);
  await net.kestrel("operator", "freeze", "bank-01");
  await sees("rewinds", "Work lost");
  signal("verifier", "SIGCONT");
  await sees("refusals", "bank_frozen");
});

test("a withdrawal is still found once its block has left memory", async () => {
  await net.kestrel("operator", "unfreeze", "bank-01");
  const { hash, id } = await withdraw(await net.allocate("10"), "bank-02");
  const { blockNumber } = await wallet.waitForTransactionReceipt({ hash });
  const { address } = wallet.account;
  await eventually("its state go", async () => {
    await wallet.sendTransaction({ to: address });
    return wallet.getBalance({ address, blockNumber: blockNumber + 1n }).then(
      () => false,
      ({ details }) => /state/.test(details),
    );
  });
  await search(id);
  await sees("story", RegExp(`finalized.*Time not kept.*${hash}`));
});

test("a dead node is named, and the chain runs on", async () => {
  signal("prover", "SIGKILL", 1);
  await sees("nodes", /prover-0*1 down/);
  await sees("verdict", "Running");
});

test("it fits a phone, loads nothing from outside, and logs no error", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  assert.deepEqual([...origins], [net.url]);
  assert.deepEqual(errors, []);
});

test("when its node dies, it says that it is out of date", async () => {
  signal("rpc", "SIGKILL");
  await sees("verdict", /No answer.*out of date/);
});
