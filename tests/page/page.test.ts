// The operator's page, in the order of one bad day. The tests share a devnet and a tab.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Hex, concat, encodeFunctionData, parseAbi, parseEther, toHex } from "viem";
import { GATEWAY, gatewayAbi, withdrawalId } from "../../examples/typescript/kestrel.ts";
import { MISSING_ALLOCATION, PAYEE, initcode } from "../clients/fixtures.ts";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { newReference, openTab, walletAt } from "./tab.ts";

const net = await startDevnet({ verifiers: "2", "block-time": "50ms", "proof-latency": "100ms" });
const { wallet, withdraw, deploy } = walletAt(net.url);
const { page, sees, search, textOf } = await openTab();
const [errors, origins] = [[] as string[], new Set<string>()];
page.on("pageerror", (error) => errors.push(error.message));
page.on("console", (message) => message.type() === "error" && errors.push(message.text()));
page.on("request", (request) => origins.add(new URL(request.url()).origin));
await page.goto(net.url);

const signal = (role: string, name: NodeJS.Signals, most = Infinity) =>
  net.cluster.nodes
    .filter((node) => node.role === role)
    .slice(0, most)
    .forEach((node) => process.kill(node.pid, name));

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
  assert.doesNotMatch(await textOf("story"), /coins|img/);
  await search((await withdraw(MISSING_ALLOCATION, markup, newReference(), 25_000n)).hash);
  await sees("story", /Withdrawal\s*reverted/);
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
  const [allocation, number] = [await net.allocate("10"), newReference()];
  const { id } = await withdraw(allocation, "bank-03", number);
  await search(id);
  await sees("story", /Withdrawal\s*refused.*wrong_recipient/);
  await withdraw(allocation, "bank-02", number, 25_000n);
  await sees("story", /Withdrawal\s*reverted/);
  const { hash } = await withdraw(allocation, "bank-02", number);
  await sees("story", RegExp(`Withdrawal\\s*finalized.*${hash}`));
});

test("the open story of a refusal comes to say that a retry has paid its ID", async () => {
  const [allocation, number] = [await net.allocate("10"), newReference()];
  await search((await withdraw(allocation, "bank-03", number)).hash);
  await sees("story", /Withdrawal\s*refused.*No transaction has settled this ID so far/);
  const { hash } = await withdraw(allocation, "bank-02", number);
  await sees("story", RegExp(`refused.*Another transaction has settled this ID: ${hash}`));
});

/** Its calldata is two calls of the gateway's `withdraw`, which it makes with 1 wei each. */
const TWO_WITHDRAWALS = "0x365f5f375f5f60a45f60016174475af1505f5f60a460a460016174475af100";

test("a good leg comes first in its story, and the one that failed is marked", async () => {
  const [contract, live] = [await deploy(initcode(TWO_WITHDRAWALS)), await net.allocate("10")];
  const references = [1, 2].map((number) => toHex(number, { size: 32 }));
  const calls = [MISSING_ALLOCATION, live].map((allocation, index) => {
    const args = [references[index], allocation, "bank-02"] as const;
    return encodeFunctionData({ abi: gatewayAbi, functionName: "withdraw", args });
  });
  await wallet.sendTransaction({ to: contract, data: concat(calls), value: 2n, gas: 400_000n });
  const [bad, good] = references.map((reference) => withdrawalId(contract, reference));
  await search(good);
  const order = `Another leg.*${good}.*${bad}.*This leg failed\\s*allocation_missing`;
  await sees("story", RegExp(`Withdrawal\\s*refused.*${order}`));
  assert.doesNotMatch(await textOf("story"), RegExp(`allocation_missing.*${good}`));
});

/** Its calldata is a call of `claimFor`, and one of `withdraw`, which it makes with 1 wei. */
const CLAIM_AND_WITHDRAW = "0x365f5f375f5f60645f5f6174475af1505f5f60a4606460016174475af100";
const claimAbi = parseAbi(["function claimFor(bytes32 deposit, uint256 amount, address wallet)"]);

async function sponsoredClaim() {
  const { id } = await net.bank("bank-01", "deposit", "2", "--wallet", PAYEE);
  const args = [id as Hex, parseEther("2"), PAYEE] as const;
  return { id, data: encodeFunctionData({ abi: claimAbi, functionName: "claimFor", args }) };
}

test("a withdrawal that follows a claim has its own heading and amount", async () => {
  const [to, claim] = [await deploy(initcode(CLAIM_AND_WITHDRAW)), await sponsoredClaim()];
  const args = [toHex(1, { size: 32 }), await net.allocate("10"), "bank-02"] as const;
  const withdrawal = encodeFunctionData({ abi: gatewayAbi, functionName: "withdraw", args });
  const data = concat([claim.data, withdrawal]);
  await wallet.sendTransaction({ to, data, value: 1n, gas: 400_000n });
  const id = withdrawalId(to, args[0]);
  await search(id);
  await sees("story", RegExp(`^Withdrawal\\s*finalized.*${id}.*bank-02.*${claim.id}.*2 coins`));
});

test("a story says what was paid, and to whom", async () => {
  const { id, data } = await sponsoredClaim();
  await wallet.sendTransaction({ to: GATEWAY, data });
  await search(id);
  await sees("story", RegExp(`Deposit\\s*finalized.*Paid\\s*2 coins to ${PAYEE}`, "i"));

  await search(await wallet.sendTransaction({ to: GATEWAY, value: parseEther("3"), gas: 90_000n }));
  await sees("story", /Transaction\s*reverted.*Asked to send\s*3 coins/);

  const [allocation, number] = [await net.allocate("10"), newReference()];
  const { hash } = await withdraw(allocation, "bank-02", number);
  await wallet.waitForTransactionReceipt({ hash });
  await search((await withdraw(allocation, "bank-02", number)).hash);
  await sees("story", RegExp(`reverted.*Another transaction has settled this ID: ${hash}`));
});

test("a queued transaction names the nonce that it waits for, and its time has a date and a zone", async () => {
  const nonce = await wallet.getTransactionCount({ ...wallet.account, blockTag: "pending" });
  await search(await wallet.sendTransaction({ to: PAYEE, nonce: nonce + 1, gas: 90_000n }));
  await sees("story", `The sender's transaction with nonce ${nonce}.`);
  await sees("story", /Accepted by the log\s*\d+ \w+ \d{4}\D+\d\d:\d\d:\d\d UTC/);
  await wallet.sendTransaction({ to: PAYEE, nonce, gas: 90_000n });
  await sees("story", /Transaction\s*finalized/);
});

test("an empty search, a long one and a shared link with a space each get their answer", async () => {
  await search("");
  await sees("story", "64 hex digits");
  await search("x".repeat(5000));
  await sees("story", /^x{80}…Close.*64 hex digits/);
  await page.goto(`${net.url}/#${toHex(1, { size: 32 })}%20`);
  await sees("story", "The log has no transaction");
  await page.goto(`${net.url}/#100%`);
  await sees("story", /^100%Close/);
});

test("a result takes the focus and is announced, and Close gives the focus back", async () => {
  const focused = () => page.evaluate(() => document.activeElement?.id);
  const hash = await wallet.sendTransaction({ to: PAYEE });
  for (const [query, news] of [
    [hash, "Transaction finalized"],
    ["", "64 hex digits"],
  ]) {
    await search(query);
    assert.equal(await focused(), "story");
    await page.getByRole("status").filter({ hasText: news }).waitFor();
    await page.getByRole("link", { name: "Close" }).click();
    await page.locator("#story").waitFor({ state: "hidden" });
    assert.equal(await focused(), "query");
  }
});

test("a link keeps the keyboard's focus while its panel changes", async () => {
  const focused = () => page.evaluate(() => document.activeElement?.textContent);
  await page.getByRole("link", { name: "Latest allocation_missing" }).focus();
  const { hash } = await withdraw(MISSING_ALLOCATION, "bank-02");
  await page.locator(`#refusals a[href="#${hash}"]`).waitFor();
  assert.equal(await focused(), "Latest");

  await net.whilePaused("verifier", async () => {
    await search(await wallet.sendTransaction({ to: PAYEE }));
    await sees("story", /Transaction\s*proposed/);
    await page.getByRole("link", { name: "Close" }).focus();
  });
  await sees("story", /Transaction\s*finalized/);
  assert.equal(await focused(), "Close");
});

test("a hidden tab's title has no verdict", async () => {
  // A headless browser never hides a tab by itself.
  const hide = (value: boolean) =>
    page.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, value);
  await hide(true);
  assert.equal(await page.title(), "Kestrel");
  await hide(false);
  await eventually("the verdict", async () => (await page.title()) === "Running · Kestrel");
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
  signal("verifier", "SIGCONT");
  await sees("rewinds", "Work lost");
  await sees("refusals", "bank_frozen");
});

test("a withdrawal is still found once its block has left memory", async () => {
  await net.kestrel("operator", "unfreeze", "bank-01");
  const { hash, id } = await withdraw(await net.allocate("10"), "bank-02");
  const { blockNumber } = await wallet.waitForTransactionReceipt({ hash });
  const { address } = wallet.account;
  await eventually("its trie go", async () => {
    await wallet.sendTransaction({ to: address });
    const old = request("eth_getProof", address, [], toHex(blockNumber + 1n));
    return /trie/.test((await post(net.url, old)).error?.message ?? "");
  });
  await search(id);
  // Only the time of its acceptance, which is kept for good, can give the "after".
  await sees("story", RegExp(`finalized.*Heard here.* after .*${hash}`));
});

test("a dead node is named, and the chain runs on", async () => {
  signal("prover", "SIGKILL", 1);
  await sees("nodes", /prover-0*1 down/);
  await sees("verdict", "Running");
});

test("it fits a phone, loads nothing from outside, and logs no error", async () => {
  await search((await withdraw(await net.allocate("10"), "bank-02")).id);
  await sees("story", /Withdrawal\s*finalized/);
  const fit = () =>
    page
      .locator(".card, .body")
      .evaluateAll((panels) => panels.every((panel) => panel.scrollWidth === panel.clientWidth));
  for (const width of [390, 360, 320]) {
    await page.setViewportSize({ width, height: 800 });
    await eventually(`every panel in ${width} pixels without scrolling`, fit);
    await sees("pipeline", /Transactions.*Refused.*Final/);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
  }
  assert.deepEqual([...origins], [net.url]);
  assert.deepEqual(errors, []);
});

test("when its node dies, it says that it is out of date", async () => {
  signal("rpc", "SIGKILL", 1);
  await sees("verdict", /No answer.*out of date/);
});

test("a node that restarts in a stall knows that a block is proved", async (t) => {
  const otherUrl = net.cluster.rpc[1];
  signal("verifier", "SIGSTOP");
  const hash = await walletAt(otherUrl).wallet.sendTransaction({ to: PAYEE });
  const story = async () => (await post(otherUrl, request("kestrel_getStory", hash))).result;
  await eventually("its proof", async () => (await story())?.stamps?.provedAt);
  await net.restart(t, "rpc-1");
  await search(hash);
  await sees("story", /Transaction\s*proposed.*Block proved\s*(Time not kept|Heard here)/);
  signal("verifier", "SIGCONT");
});
