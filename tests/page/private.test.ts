// The page of a private chain.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { privateKeyToAddress } from "viem/accounts";
import { devKey, startDevnet } from "../devnet.ts";
import { openTab } from "./tab.ts";

const net = await startDevnet({}, "--private");
const { page, sees, search, textOf } = await openTab();

async function signInAs(name: string, key: string) {
  const file = join(net.dir, `${name}.key`);
  writeFileSync(file, key);
  await page
    .getByLabel("Token")
    .fill(await net.kestrel("access", "token", "--lasts=8h", "--key-file", file));
  await page.keyboard.press("Enter");
}

test("a stranger and a wallet see only that the chain is up, and an auditor sees it all", async () => {
  await page.goto(net.url);
  await sees("verdict", /Up\s*This chain is private/);
  assert.ok(await page.getByRole("searchbox").isHidden());
  await page.getByLabel("Token").fill("ключ");
  await page.keyboard.press("Enter");
  await sees("token-problem", "94 bytes");
  await signInAs("wallet", devKey(1));
  await sees("token-problem", "only an auditor");
  assert.equal(await textOf("figures"), "");

  // The first account of Anvil and Hardhat.
  await signInAs("auditor", "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80");
  await sees("verdict", /^\s*Running/);
  await search(privateKeyToAddress(devKey(1)));
  await sees("story", "Balance");
  assert.ok(await page.getByLabel("Token").isHidden());
});
