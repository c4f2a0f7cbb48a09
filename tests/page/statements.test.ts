// The page says no more than its node knows.

import assert from "node:assert/strict";
import { test } from "node:test";
import { MISSING_ALLOCATION } from "../clients/fixtures.ts";
import { startDevnet } from "../devnet.ts";
import { openTab, walletAt } from "./tab.ts";

const net = await startDevnet({ rpcs: "1", "block-time": "100ms", "proof-latency": "100ms" });
const { wallet, withdraw } = walletAt(net.url);
const { page, sees, search, textOf } = await openTab();
await page.goto(net.url);

/** Does `work` while the page gets overviews that `edit` has changed, for states that are hard to hold. */
async function withOverview(
  edit: (overview: Record<string, object | null>) => void,
  work: () => Promise<void>,
) {
  await page.route(`${net.url}/`, async (route) => {
    if (route.request().postDataJSON()?.method !== "kestrel_getOverview") return route.continue();
    const json = await (await route.fetch()).json();
    if (json.result) edit(json.result);
    await route.fulfill({ json });
  });
  await work().finally(() => page.unrouteAll({ behavior: "ignoreErrors" }));
}

test("a block that is yet to come is shown once it is final", async () => {
  await net.whilePaused("verifier", async () => {
    await search(`${(await wallet.getBlockNumber()) + 30n}`);
    await sees("story", /No block with this number.*as far as this node has heard/);
  });
  await sees("story", /Block [\d,]+finalized/);
});

test("an address with a wrong checksum gets a warning, and no balance", async () => {
  const { address } = wallet.account;
  await search(`${address.slice(0, -1)}${address.endsWith("0") ? 1 : 0}`);
  await sees("story", "may be mistyped");
  await search(address);
  await sees("story", /Wallet.*Balance/);
});

test("no step of a refused withdrawal reads as paid", async () => {
  await search((await withdraw(MISSING_ALLOCATION, "bank-02")).hash);
  await sees("story", /Withdrawal\s*refused/);
  assert.match(await textOf("story"), /Refusal made final/);
});

test("there is no verdict before the first roll call", () =>
  withOverview(
    (it) => (it.health = null),
    () => sees("verdict", /^\s*Checking/),
  ));

test("nobody is said to stand in while nothing commits", () =>
  withOverview(
    (it) => {
      const health = { nodes: [], round: 1, missing: ["elm"], stoodInFor: ["elm"] };
      Object.assign(it, { health, waitingFor: "elm" });
    },
    async () => {
      await sees("verdict", /Stalled\s*Waiting for elm/);
      assert.doesNotMatch(await textOf("verdict"), /Deputies/);
    },
  ));

test("the rate is over the time that the node's rows cover", () =>
  withOverview(
    (it) => {
      const { since, finalized } = it.timeline as { since: number; finalized: object[] };
      const row = { ...finalized[0], transactions: 100, finalizedAt: since + 1000 };
      it.timeline = { ...it.timeline, now: since + 2000, finalized: [row] };
    },
    () => sees("figures", /Final per second\s*50\s*last 2 s/),
  ));
