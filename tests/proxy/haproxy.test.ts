// viem behind HAProxy, while the nodes are restarted and frozen, and other wallets misbehave.
// PROTOCOL=http2 has HAProxy speak that to the nodes. RESTARTS and RATE make the first test a long one,
// and TIMES=default gives it the proofs and the notice of a real chain.

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, cpSync, openSync, statSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";
import { createPublicClient, createWalletClient, http, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { kestrel } from "../../examples/typescript/kestrel.ts";
import { PATIENCE_MS, devKey, eventually, request, startDevnet } from "../devnet.ts";
import { startHaproxy } from "./haproxy.ts";

const IS_HTTP2 = process.env.PROTOCOL === "http2";
const [RESTARTS, RATE] = [Number(process.env.RESTARTS ?? 2), Number(process.env.RATE ?? 10)];
const IS_QUICK = process.env.TIMES !== "default";
const WALLETS = 40 * RATE;
const PAYEE = `0x${"42".repeat(20)}` as const;

const restarted = new Map<string, ChildProcess>();
after(() => restarted.forEach((child) => child.kill("SIGKILL")));
const net = await startDevnet({
  ledgers: "3",
  logs: "3",
  wallets: String(WALLETS),
  ...(IS_QUICK
    ? { "proof-latency": "1s", provers: "8" }
    : { "proof-latency": "15s", "block-time": "2s", provers: "20" }),
});
await net.whileStopped(async () => {
  const settings = `
[public.limits]
trusted_proxies = ["127.0.0.1/32"]
[drain]
notice_seconds = ${IS_QUICK ? 3 : 10}
`;
  const rpcs = net.cluster.nodes.filter((node) => node.role === "rpc");
  rpcs.forEach((node) => appendFileSync(node.config, settings));
});
const proxy = await startHaproxy(net.dir, net.cluster.rpc, IS_HTTP2, "30s");

/** One payment on a connection of its own. viem may repeat nothing, so that no failed call is hidden. */
async function pay(number: number, through = proxy, onSent = () => {}) {
  const { agent, fetchFn } = through.stranger(number);
  const options = { fetchFn, retryCount: 0, timeout: PATIENCE_MS };
  const transport = http(`${through.url}/wallet`, options);
  const account = privateKeyToAccount(devKey(number));
  const wallet = createWalletClient({ account, chain: kestrel, transport }).extend(publicActions);
  try {
    const hash = await wallet.sendTransaction({ to: PAYEE, value: 1n });
    onSent();
    assert.equal((await wallet.waitForTransactionReceipt({ hash })).status, "success");
  } finally {
    agent.destroy();
  }
}

/** Drains the nodes together, as their host's supervisor would, and starts them again. */
async function drain(names: string[]) {
  const nodes = net.cluster.nodes.filter((node) => names.includes(node.name));
  nodes.forEach((node) => process.kill(node.pid, "SIGTERM"));
  // Each is watched by itself, since the ID of the first to end may be reused before the last has.
  const isGone = (pid: number) => !statSync(`/proc/${pid}`, { throwIfNoEntry: false });
  await Promise.all(nodes.map(({ name, pid }) => eventually(`${name} end`, () => isGone(pid))));
  for (const node of nodes) {
    const log = openSync(join(net.dir, `${node.name}-restarted.log`), "a");
    const child = spawn(process.env.KESTREL ?? "kestrel", ["node", "--config", node.config], {
      stdio: ["ignore", log, log],
    });
    restarted.set(node.name, child);
    node.pid = child.pid!;
  }
}

async function restart(names: string[]) {
  await net.kestrel("ok-to-stop", ...names);
  await drain(names);
  await proxy.allUp();
}

test("rolling restarts fail no call of any payment", async (t) => {
  const idle = Array.from({ length: WALLETS }, (_, number) => number);
  const [failures, payments]: [string[], Promise<unknown>[]] = [[], []];
  const paying = setInterval(() => {
    const number = idle.shift();
    if (number === undefined) return;
    const failed = (error: Error) => failures.push(`${new Date().toISOString()} ${error.message}`);
    payments.push(pay(number).then(() => idle.push(number), failed));
  }, 1000 / RATE);
  try {
    for (let turn = 0; turn < RESTARTS; turn++)
      await restart([`rpc-${1 + (turn % 2)}`, `log-${1 + (turn % 3)}`, `ledger-${1 + (turn % 3)}`]);
  } finally {
    clearInterval(paying);
    await Promise.all(payments);
  }
  t.diagnostic(`${failures.length} of ${payments.length} failed in ${RESTARTS} restarts`);
  if (failures.length > 0) {
    const kept = join("target/failed", `haproxy-${Date.now()}`);
    const isKept = (path: string) => statSync(path).isDirectory() || path.endsWith(".log");
    cpSync(net.dir, kept, { recursive: true, filter: isKept });
    assert.fail(`${failures.slice(0, 20).join("\n")}\nThe logs are in ${kept}.`);
  }
  const reader = createPublicClient({ transport: http(net.url) });
  assert.equal(await reader.getBalance({ address: PAYEE }), BigInt(payments.length));
});

test("a node that holds calls for longer than its notice answers them all", async () => {
  const account = privateKeyToAccount(devKey(WALLETS - 1));
  const wallet = createWalletClient({ account, chain: kestrel, transport: http(net.url) });
  const { agent, fetchFn } = proxy.stranger(0);
  const { hash, waits } = await net.whilePaused("prover", async () => {
    const hash = await wallet.sendTransaction({ to: account.address });
    const body = JSON.stringify(request("eth_getTransactionReceipt", hash));
    const wait = () => fetchFn(`${proxy.url}/wallet`, { body }).then((it) => it.status, String);
    const waits: Promise<unknown>[] = [];
    await eventually("a call that rpc-1 holds", async () => {
      waits.push(wait());
      return (await proxy.nodes())[0].calls >= 4;
    });
    await drain(["rpc-1"]);
    return { hash, waits };
  });
  assert.deepEqual(new Set(await Promise.all(waits)), new Set([200]));
  agent.destroy();
  await proxy.allUp();
  await wallet.extend(publicActions).waitForTransactionReceipt({ hash });
});

test("a wallet that gives up on its calls fails nobody who waits", async () => {
  const calls = async () => (await proxy.nodes()).reduce((sum, node) => sum + node.calls, 0);
  const { payments } = await net.whilePaused("prover", async () => {
    const payments = [];
    let sent = 0;
    for (let number = 0; number < 8; number++) {
      payments.push(pay(number, proxy, () => void sent++));
      await sleep(50);
    }
    // Until a payment has been sent, the call that it has under way is not its wait.
    await eventually("their calls", async () => sent === 8 && (await calls()) >= 8);
    await net.whilePaused("rpc", async () => {
      const { ask } = proxy.stranger(WALLETS);
      const body = JSON.stringify(request("eth_blockNumber"));
      const reads = Array.from({ length: 120 }, () => ask("/", body).on("error", () => {}));
      await eventually("its calls", async () => (await calls()) >= reads.length);
      reads.forEach((read) => read.destroy());
      // Over HTTP/1.1, HAProxy waits for the node to close too.
      if (IS_HTTP2) await eventually("their end", async () => (await calls()) <= 8);
    });
    return { payments };
  });
  await Promise.all(payments);
});

test("each poll of a filter reaches the node that has it", async () => {
  const { agent, fetchFn } = proxy.stranger(0);
  const ask = async (method: string, ...params: unknown[]) =>
    (await fetchFn(proxy.url, { body: JSON.stringify(request(method, ...params)) })).json();
  // A node that is briefly behind leaves the balancer, which moves its clients.
  await eventually("eight polls in a row", async () => {
    const { result: id } = await ask("eth_newBlockFilter");
    for (let polls = 0; polls < 8; polls++) {
      if ((await ask("eth_getFilterChanges", id)).error) return false;
    }
    return true;
  });
  agent.destroy();
});

test("a WebSocket opens", async () => {
  const socket = connect({ host: "127.0.0.1", port: +new URL(proxy.url).port, ca: proxy.ca });
  const upgrade = "upgrade: websocket\r\nconnection: upgrade\r\nsec-websocket-version: 13";
  const key = "sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==";
  socket.write(`GET / HTTP/1.1\r\nhost: wallets\r\n${upgrade}\r\n${key}\r\n\r\n`);
  const [head] = await once(socket, "data");
  socket.destroy();
  assert.match(String(head), /^HTTP\/1.1 101/);
});

test("the calls at a frozen node are ended, so that their wallets ask another", async () => {
  const quick = await startHaproxy(net.dir, net.cluster.rpc, IS_HTTP2, "3s");
  const { agent, fetchFn } = quick.stranger(0);
  const body = JSON.stringify(request("eth_chainId"));
  // Half of these go to the frozen node. Only HAProxy's own timeout would give them a 504.
  const ask = () => fetchFn(quick.url, { body }).then(({ status }) => status, String);
  const ends = await net.whilePaused("rpc-1", async () => {
    const ends = await Promise.all(Array.from({ length: 8 }, ask));
    await eventually("the other node's answer", async () => (await ask()) === 200);
    return ends;
  });
  agent.destroy();
  assert.ok(!ends.includes(504) && ends.some((end) => end !== 200), String(ends));
});
