// viem's watchers of logs, on their defaults, across a power cut of their node.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { type Hex, createPublicClient, erc20Abi, http, toHex } from "viem";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";

const net = await startDevnet({}, "--faults");
const { viem, receipt } = clientsOf(net.url);
const [payer, url] = [viem(), net.cluster.rpc[1]];
const token = { address: net.cluster.token, abi: erc20Abi } as const;

/** Watches the payments to an address of its own. */
function watcher(number: number) {
  const to = toHex(0x1000 + number, { size: 20 });
  const [paid, seen, errors]: [Hex[], Hex[], string[]] = [[], [], []];
  let isUninstalled = false;
  const onFetchResponse = async (response: Response) => {
    isUninstalled ||= typeof (await response.clone().json()).result === "boolean";
  };
  const client = createPublicClient({ transport: http(url, { onFetchResponse }) });
  const unwatch = client.watchContractEvent({
    ...token,
    eventName: "Transfer",
    args: { to },
    pollingInterval: 100,
    onLogs: (logs) => seen.push(...logs.map((log) => log.transactionHash)),
    onError: ({ message }) => errors.push(message),
  });
  const pay = async () => {
    paid.push(await payer.writeContract({ ...token, functionName: "transfer", args: [to, 1n] }));
    await receipt(paid[paid.length - 1]);
  };
  // viem polls for ever unless the node answers its call to uninstall the filter.
  const stop = () => (unwatch(), eventually("the filter's end", () => isUninstalled));
  return { paid, seen, errors, pay, stop };
}

test("after a reboot, a watcher gets every event or reports an error at every poll", async (t) => {
  const node = net.cluster.nodes.find(({ name }) => name === "rpc-2");
  assert.ok(node);
  const all = [0, 1, 2].map(watcher);
  const [used, quiet, unused] = all;
  t.after(() => Promise.all(all.map(({ stop }) => stop())));
  const onDisk = (text: string, count: number) =>
    eventually("the copy on the disk", async () => {
      const read = async () => readFileSync(join(node.dataDir, "filters"), "latin1");
      return (await read().catch(() => "")).split(text).length > count;
    });
  await onDisk(`"has_given"`, all.length);
  await used.pay();
  await onDisk(`"has_given":true`, 1);
  // A copy is synced before the next is written.
  const before = readFileSync(join(node.dataDir, "filters"));
  await eventually("the next", () => !readFileSync(join(node.dataDir, "filters")).equals(before));

  process.kill(node.pid, "SIGKILL");
  writeFileSync(join(dirname(node.config), "faults", "power-cut"), "");
  await used.pay();
  await unused.pay();
  const restarted = spawn(process.env.KESTREL ?? "kestrel", ["node", "--config", node.config], {
    stdio: "ignore",
  });
  t.after(() => restarted.kill("SIGKILL"));
  await eventually("the restart", () => post(url, request("eth_chainId")).catch(() => null));
  for (const { pay } of all) await pay();

  for (const { paid, seen } of [used, quiet]) {
    await eventually("the last event", () => seen.includes(paid[paid.length - 1]));
    assert.deepEqual(seen, paid);
  }
  // viem would replace this one's filter at the head, past the event that it has missed.
  const told = () => unused.errors.filter((error) => error.includes("would skip the logs"));
  await eventually("the errors", () => told().length >= 3 || unused.seen.length > 0);
  assert.deepEqual(unused.seen, []);
});
