// A small, quick devnet for the tests of one file.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { type TestContext, after } from "node:test";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { type Hex, concat, keccak256, toHex } from "viem";

/** No test measures time. This only ends one that would otherwise hang. */
export const PATIENCE_MS = 120_000;

const SMALL = {
  "base-port": "0",
  ledgers: "1",
  logs: "1",
  rpcs: "2",
  provers: "4",
  confirmers: "1",
  verifiers: "1",
  banks: "3",
  wallets: "20",
  "block-time": "200ms",
  "proof-latency": "300ms",
};

export interface Cluster {
  chainId: number;
  gateway: Hex;
  token: Hex;
  rpc: string[];
  ledger: string[];
  operatorToken: string;
  builderToken: string;
  banks: { name: string; token: string }[];
  nodes: {
    name: string;
    role: string;
    pid: number;
    config: string;
    dataDir: string;
    ops: string;
  }[];
}

/** The key of a wallet that genesis gives coin and tokens. */
export const devKey = (index: number) =>
  keccak256(concat([toHex("kestrel-dev-wallet"), toHex(index, { size: 8 })]));

export async function eventually<T>(
  what: string,
  check: () => Promise<T> | T,
): Promise<NonNullable<T>> {
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline; await sleep(50)) {
    const value = await check();
    if (value) return value;
  }
  throw new Error(`never saw ${what}`);
}

export const request = (method: string, ...params: unknown[]) => ({
  jsonrpc: "2.0",
  id: 1,
  method,
  params,
});

/** Sends text as it is and anything else as JSON, and returns the reply. */
export async function post(url: string, message: unknown, bearer = "") {
  const headers = { "content-type": "application/json", authorization: `Bearer ${bearer}` };
  const body = typeof message === "string" ? message : JSON.stringify(message);
  return (await fetch(url, { method: "POST", headers, body })).json();
}

export async function startDevnet(flags: Partial<typeof SMALL> = {}, ...switches: string[]) {
  const binary = process.env.KESTREL ?? "kestrel";
  const dir = mkdtempSync(join(tmpdir(), "kestrel-"));
  const file = join(dir, "cluster.json");
  // With fronts, `url` is the first of those.
  const fronts = process.env.KESTREL_FRONTS ? { fronts: process.env.KESTREL_FRONTS } : {};
  const options = Object.entries({ ...SMALL, ...fronts, ...flags, dir }).map(
    ([name, value]) => `--${name}=${value}`,
  );
  const launch = async (...args: string[]) => {
    // A supervised devnet ends when its input closes, so it cannot outlive this process.
    const child = spawn(binary, ["devnet", "--supervised", ...args, ...switches], {
      stdio: ["pipe", "ignore", "inherit"],
    });
    const ended = once(child, "exit");
    await eventually("cluster.json", () => child.exitCode !== null || existsSync(file));
    return async () => {
      child.kill("SIGTERM");
      await ended;
    };
  };
  const read = (): Cluster => JSON.parse(readFileSync(file, "utf8"));
  let stop = await launch(...options);
  const cluster = read();
  after(async () => {
    await stop();
    // `.ci/isolate` keeps the folder if the test has failed.
    if (!process.env.KESTREL_KEEP_HOMES) rmSync(dir, { recursive: true, maxRetries: 5 });
  });

  const [url] = cluster.rpc;
  /** Runs a program that finds this devnet in its environment, and returns its output. */
  const run = async (program: string, ...args: string[]) => {
    const env = { ...process.env, KESTREL_CLUSTER: file, ETH_RPC_URL: url };
    const { stdout } = await promisify(execFile)(program, args, { env, timeout: PATIENCE_MS });
    return stdout.trim();
  };
  const kestrel = (...args: string[]) => run(binary, ...args);
  const bank = async (name: string, ...args: string[]) =>
    JSON.parse(await kestrel("bank", "--as", name, "--json", ...args));
  /** An allocation from bank-01 that bank-02 has accepted. */
  const allocate = async (coins: string): Promise<Hex> => {
    const { id } = await bank("bank-01", "allocate", coins, "--to", "bank-02", "--drawer", "any");
    return (await bank("bank-02", "accept", id)).id;
  };
  /** Does `work` while the nodes whose names start with `prefix` are paused. */
  const whilePaused = async <T>(prefix: string, work: () => Promise<T>) => {
    const nodes = cluster.nodes.filter((node) => node.name.startsWith(prefix));
    nodes.forEach((node) => process.kill(node.pid, "SIGSTOP"));
    return work().finally(() => nodes.forEach((node) => process.kill(node.pid, "SIGCONT")));
  };
  /** Gives a node a fault, or with none ends it. The devnet must have `--faults`. */
  const setFault = async (name: string, fault?: object) => {
    const { config } = cluster.nodes.find((node) => node.name === name)!;
    const folder = join(dirname(config), "faults");
    if (fault) writeFileSync(join(folder, "test.json"), JSON.stringify(fault));
    else rmSync(join(folder, "test.json"));
    const [answer] = await once(connect(join(folder, "socket")), "data");
    if (String(answer) !== "ok\n") throw new Error(`${name} refused the fault: ${answer}`);
  };
  /** Stops the devnet, does `work`, and starts it again on the same ports. */
  const whileStopped = async (work: () => Promise<unknown>) => {
    await stop();
    await work();
    rmSync(file);
    stop = await launch(`--dir=${dir}`);
    Object.assign(cluster, read());
  };
  /** Kills a node, does `change` to its data, and starts it again until the test ends. */
  const restart = async (t: TestContext, name: string, change = (_dataDir: string) => {}) => {
    const [node] = cluster.nodes.filter((node) => node.name === name);
    const isUp = async () => Boolean(await fetch(node.ops).catch(() => null));
    if (await isUp()) process.kill(node.pid, "SIGKILL");
    await eventually("its end", async () => !(await isUp()));
    change(node.dataDir);
    const child = spawn(binary, ["node", "--config", node.config], { stdio: "ignore" });
    const ended = once(child, "exit");
    t.after(() => (child.kill("SIGKILL"), ended));
  };
  return {
    dir,
    cluster,
    url,
    wsUrl: url.replace("http", "ws"),
    run,
    kestrel,
    bank,
    allocate,
    setFault,
    whilePaused,
    whileStopped,
    restart,
  };
}
