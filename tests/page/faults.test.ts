// What the page says while its node is cut off, paused or restored. The tests share a devnet.

import assert from "node:assert/strict";
import { mkdirSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Hex, encodeFunctionData, toHex } from "viem";
import { GATEWAY, gatewayAbi, withdrawalId } from "../../examples/typescript/kestrel.ts";
import { MISSING_ALLOCATION, forwarder, initcode } from "../clients/fixtures.ts";
import { devKey, eventually, post, request, startDevnet } from "../devnet.ts";
import { openTab, walletAt } from "./tab.ts";

const flags = { ledgers: "3", "block-time": "100ms", "proof-latency": "100ms" };
const net = await startDevnet(flags, "--faults");
const otherUrl = net.cluster.rpc[1];
const { wallet, withdraw, deploy } = walletAt(otherUrl);
const { page, sees, search, textOf } = await openTab();
await page.goto(net.url);

const named = (prefix: string) => net.cluster.nodes.filter(({ name }) => name.startsWith(prefix));

/** Does `work` while the page's node is cut off from the nodes whose names start with `prefixes`. */
async function whileCut(prefixes: string[], work: () => Promise<void>) {
  const peers = prefixes.flatMap(named).map(({ name }) => name);
  await net.setFault("rpc-1", { fault: "cut", peers });
  await work().finally(() => net.setFault("rpc-1"));
  await sees("verdict", /^\s*Running/);
}

const statusAt = (url: string, id: Hex) => post(url, request("kestrel_getWithdrawalStatus", id));
const until = (url: string, id: Hex, status: string) =>
  eventually(status, async () => (await statusAt(url, id)).result?.status === status);
const settlement = async (id: Hex) => {
  const { ledger, operatorToken } = net.cluster;
  return (await post(ledger[0], request("harrowgate_getWithdrawal", { id }), operatorToken)).result;
};

test("a node that is cut off calls no contract's withdrawal refused or absent", async () => {
  const [to, live] = [await deploy(initcode(forwarder(GATEWAY))), await net.allocate("10")];
  const pay = async (number: number, allocation: Hex, status: string) => {
    const args = [toHex(number, { size: 32 }), allocation, "bank-02"] as const;
    const data = encodeFunctionData({ abi: gatewayAbi, functionName: "withdraw", args });
    await wallet.sendTransaction({ to, data, value: 1n, gas: 300_000n });
    const id = withdrawalId(to, args[0]);
    await until(otherUrl, id, status);
    return id;
  };
  await until(net.url, await pay(1, MISSING_ALLOCATION, "refused"), "refused");
  // With no builder or other rpc node in reach, it cannot know that it is behind.
  await whileCut(["ledger", "builder", "rpc-2"], async () => {
    for (const id of [await pay(1, live, "settled"), await pay(2, live, "settled")]) {
      const { result, error } = await statusAt(net.url, id);
      assert.ok(result?.status === "unknown" || error?.code === -32002, JSON.stringify(result));
      await search(id);
      await sees("story", RegExp(`Withdrawal\\s*unknown.*${id}|${id}.*This node cannot tell`));
    }
  });
});

for (const [prefix, group] of [
  ["ledger", "Harrowgate"],
  ["log", "the log"],
]) {
  test(`a node that alone cannot hear ${group} says that it is cut off`, () =>
    whileCut([prefix], async () => {
      const { id } = await withdraw(await net.allocate("10"), "bank-02");
      await until(otherUrl, id, "settled");
      await sees("verdict", RegExp(`Cut off\\s*This node cannot hear ${group}.*Try another`));
      await search(id);
      await sees("story", /This node cannot tell|Committed by Harrowgate\s*Unknown/);
      assert.doesNotMatch(await textOf("story"), /cannot tell.*cannot tell/);
    }));
}

test("a node that was behind when Harrowgate stopped does not say that it is running", () =>
  whileCut(["ledger"], async () => {
    await sees("verdict", /Cut off.*Harrowgate, which is running/);
    await eventually("it lack several blocks", async () => {
      const { highestBlock, currentBlock } = (await post(net.url, request("eth_syncing"))).result;
      return highestBlock - currentBlock > 2;
    });
    await net.whilePaused("ledger", () =>
      sees("verdict", /Stalled.*This node lacks blocks that Harrowgate has committed/),
    );
  }));

test("a node that reaches no other does not say that the chain has stalled", async () => {
  const others = net.cluster.nodes.filter(({ name }) => name !== "rpc-1");
  others.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  await sees("verdict", /Cut off\s*This node reaches no other/).finally(() =>
    others.forEach(({ pid }) => process.kill(pid, "SIGCONT")),
  );
  await sees("verdict", /^\s*Running/);
});

test("a node that was paused shows Harrowgate's time for a settlement", async () => {
  const allocation = await net.allocate("10");
  const id = await net.whilePaused("rpc-1", async () => {
    const { id } = await withdraw(allocation, "bank-02");
    await until(otherUrl, id, "settled");
    await sleep(2000);
    return id;
  });
  await search(id);
  const time = new Date(Number((await settlement(id)).settledAt)).toISOString().slice(11, 19);
  await sees("story", RegExp(`Committed by Harrowgate\\s*\\d[^·]*${time} UTC`));
});

test("while Harrowgate is away, nothing contradicts that outcomes are unknown", async () => {
  const payer = walletAt(otherUrl, devKey(1)).wallet;
  await net.whilePaused("verifier", async () => {
    const reverted = await payer.sendTransaction({ to: GATEWAY, value: 1n, gas: 90_000n });
    const dropped = (await withdraw(MISSING_ALLOCATION, "bank-02")).hash;
    await search(dropped);
    await sees("story", /Dropped from block/);
    await net.whilePaused("ledger", async () => {
      await sees("verdict", /Stalled.*outcomes of open transactions are unknown/);
      for (const hash of [reverted, dropped]) {
        await search(hash);
        await sees("story", RegExp(`unknown.*${hash}`));
        assert.doesNotMatch(await textOf("story"), /Proposed|Dropped|revert|Not yet/);
      }
    });
  });
  await sees("story", /Withdrawal\s*refused/);
});

test("with the log away, a search says in plain words that it has no answer", () =>
  net.whilePaused("log", async () => {
    await search(toHex(1, { size: 32 }));
    await sees("story", "This node cannot tell");
    assert.doesNotMatch(await textOf("story"), /signal/);
  }));

test("an open story is read again after a restore has undone it", async () => {
  const [allocation, backup] = [await net.allocate("10"), join(net.dir, "backup")];
  await net.kestrel("backup", backup);
  const { id } = await withdraw(allocation, "bank-02");
  await search(id);
  await sees("story", /Withdrawal\s*finalized/);
  assert.equal(await textOf("setback"), "");
  await net.whileStopped(async () => {
    for (const { dataDir } of net.cluster.nodes) renameSync(dataDir, `${dataDir}.old`);
    for (const { config } of [...named("log-1"), ...named("ledger-1")])
      await net.kestrel("restore", backup, "--config", config);
  });
  assert.equal(await settlement(id), null);
  await sees("story", /The log has no transaction.*restored from a backup.*may have undone it/);
  await sees("setback", "This chain has been restored from a backup");
});

test("a ledger that starts on its data from before the restore shows its alarm", async (t) => {
  await net.restart(t, "ledger-3", (dataDir) => {
    rmSync(dataDir, { recursive: true });
    renameSync(`${dataDir}.old`, dataDir);
  });
  await sees("verdict", /Alarm\s*On ledger-3 \(superseded\)/);
});

test("empty disks are named, with no advice that could lose data", async (t) => {
  const empty = (dataDir: string) => {
    rmSync(dataDir, { recursive: true });
    mkdirSync(dataDir);
  };
  process.kill(named("ledger-1")[0].pid, "SIGKILL");
  for (const name of ["ledger-2", "ledger-3"]) await net.restart(t, name, empty);
  await net.restart(t, "ledger-1");
  await sees("verdict", "have an empty or old disk");
  assert.doesNotMatch(await textOf("verdict"), /recover/);
});
