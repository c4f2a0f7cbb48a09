// Looking up a block and a wallet on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Hex, parseEther, toHex } from "viem";
import { MISSING_ALLOCATION, PAYEE, forwarder, initcode } from "../clients/fixtures.ts";
import { eventually, startDevnet } from "../devnet.ts";
import { openTab, walletAt } from "./tab.ts";

const net = await startDevnet({ rpcs: "1", "block-time": "50ms", "proof-latency": "100ms" });
const { wallet, withdraw, deploy } = walletAt(net.url);
const { page, sees, search, textOf } = await openTab();
await page.goto(net.url);

const relay = await deploy(initcode(forwarder(PAYEE)));
const hashes: Hex[] = [];
for (let count = 1; count <= 25; count++)
  hashes.push(await wallet.sendTransaction({ to: relay, value: parseEther(`${count}`) }));
const { hash: refused } = await withdraw(MISSING_ALLOCATION, "bank-02");
await wallet.waitForTransactionReceipt({ hash: refused });

test("a wallet shows its balance, and its transfers and transactions by pages", async () => {
  await search(PAYEE);
  await sees("story", /Wallet.*325 coins/);
  const transfers = page.getByRole("region", { name: "Transfers" });
  const hasRows = (count: number) =>
    eventually(`${count} rows`, async () => (await transfers.locator("tr").count()) === 1 + count);
  await sees("story", "None.");
  await hasRows(20);
  assert.match((await transfers.locator("tr").nth(1).textContent()) ?? "", /In.*25 coins/);
  await transfers.getByRole("button", { name: "More" }).click();
  await hasRows(25);
  await transfers.getByRole("button", { name: "More" }).waitFor({ state: "hidden" });

  await transfers.locator("tr").last().getByRole("link").nth(1).click();
  await sees("story", new RegExp(`Transaction\\s*finalized.*${hashes[0]}`));
  await page.getByRole("link", { name: wallet.account.address.toLowerCase() }).click();
  await sees("story", /refused \(allocation_missing\)0 coins.*success/);
  await page.setViewportSize({ width: 360, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
});

test("a block is found by its number or its hash, and one that is yet to come is not", async () => {
  const { blockNumber, blockHash } = await wallet.getTransactionReceipt({ hash: hashes[3] });
  await search(`${blockNumber}`);
  await sees("story", new RegExp(`Block.*${blockHash}.*${hashes[3]}`));
  await search("999,999,999");
  await sees("story", "No block with this number");
  await search(blockHash);
  await sees("story", `Block ${blockNumber.toLocaleString("en")}finalized`);
});

test("a final transaction links to its block, which lists what it refused", async () => {
  const { blockNumber, blockHash } = await wallet.getTransactionReceipt({ hash: refused });
  await search(refused);
  await page.getByRole("link", { name: blockNumber.toLocaleString("en"), exact: true }).click();
  await sees("story", RegExp(`${blockHash}.*Refused.*${refused.slice(0, 8)}.*allocation_missing`));
});

test("a wallet's rows have their blocks' times", async () => {
  const { blockNumber } = await wallet.getTransactionReceipt({ hash: hashes[24] });
  const { timestamp } = await wallet.getBlock({ blockNumber });
  const time = new Date(1000 * Number(timestamp)).toISOString().slice(11, 19);
  await search(PAYEE);
  await sees("story", RegExp(`${time} UTC[^U]*In[^U]*25 coins`));
});

test("nothing about a reverted withdrawal reads as paid", async () => {
  const allocation = await net.allocate("10");
  const { hash } = await withdraw(allocation, "bank-02", undefined, 30_000n);
  await search(hash);
  await sees("story", /Withdrawal\s*reverted.*Revert made final/);
  assert.doesNotMatch(await textOf("story"), /Committed|Paid/);
});

test("a search that finds nothing says what to try", async () => {
  await search(toHex(1, { size: 32 }));
  await sees("story", /Check the digits.*rejected.*reference.*claimed/);
});
