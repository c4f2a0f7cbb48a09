// A chain that `kestrel init` writes, for tests that restore it or edit its configs.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { type Cluster, PATIENCE_MS, eventually } from "../devnet.ts";
import { account, statusOf } from "./harness.ts";

const BINARY = process.env.KESTREL ?? "kestrel";
const FIRST_PORT = 21_000;

/** The settings of each `[[host]]`. */
type Hosts = Record<string, unknown>[];

export const FOLLOWERS = { builders: 1, provers: 2, verifiers: ["alder"], rpcs: 1 };
export const REPLICAS = { ledgers: 1, logs: 1 };

export class Deployment {
  private readonly root = mkdtempSync(join(tmpdir(), "kestrel-"));
  private readonly running = new Map<string, ChildProcess>();
  cluster!: Cluster;

  /** Each of `stores` is a key of `[archive]`, and gets a folder of that name. */
  constructor(
    private readonly hosts: Hosts = [FOLLOWERS, REPLICAS],
    private readonly stores: ("url" | "second")[] = [],
  ) {
    for (const store of stores) mkdirSync(this.path(store));
    after(async () => {
      await this.kill([...this.running.keys()]);
      rmSync(this.root, { recursive: true, maxRetries: 5 });
    });
  }

  path = (name: string) => join(this.root, name);
  node = (name: string) => this.cluster.nodes.find((node) => node.name === name)!;

  /** The nodes of these roles, or with none all nodes. */
  names(...roles: string[]) {
    const nodes = this.cluster.nodes.filter(({ role }) => !roles.length || roles.includes(role));
    return nodes.map(({ name }) => name);
  }

  /** Runs a command of `kestrel`. Throws only if it ends with no exit code. */
  attempt(...args: string[]) {
    const env = { ...process.env, KESTREL_CLUSTER: this.path("chain") };
    return new Promise<{ code: number; output: string }>((resolve, reject) => {
      execFile(BINARY, args, { env, timeout: PATIENCE_MS }, (error, stdout, stderr) => {
        const code = error ? error.code : 0;
        if (typeof code === "number") resolve({ code, output: code ? stdout + stderr : stdout });
        else reject(error);
      });
    });
  }

  async kestrel(...args: string[]) {
    const { code, output } = await this.attempt(...args);
    if (code) throw new Error(`kestrel ${args.join(" ")} exited with ${code}: ${output}`);
    return output;
  }

  private async init() {
    const lines = ["[chain]", 'block_time = "500ms"', 'proof_latency = "500ms"', "banks = 2"];
    lines.push("[chain.accounts]", `"${account(0).address}" = "1000"`);
    if (this.stores.length) lines.push("[archive]", 'retain = "30s"');
    for (const store of this.stores) lines.push(`${store} = "file://${this.path(store)}"`);
    for (const [index, host] of this.hosts.entries()) {
      const common = { name: `host-${index}`, base_port: FIRST_PORT + 30 * index, threads: 2 };
      lines.push("[[host]]");
      for (const [key, value] of Object.entries({ ...common, ...host }))
        lines.push(`${key} = ${JSON.stringify(value)}`);
    }
    writeFileSync(this.path("hosts.toml"), lines.join("\n"));
    await this.kestrel("init", this.path("hosts.toml"), "--dir", this.path("chain"));
    this.cluster = JSON.parse(readFileSync(this.path("chain/cluster.json"), "utf8"));
  }

  /** Writes a new chain, does `change` to its files, and starts it. */
  async create(change = () => {}) {
    await this.init();
    change();
    await this.bootstrap();
  }

  private async bootstrap() {
    this.start();
    await eventually("every node's port", async () => {
      return (await Promise.all(this.names().map(this.status))).every(Boolean);
    });
    await this.kestrel("bootstrap");
    await this.ready();
  }

  start(names = this.names()) {
    for (const name of names.filter((it) => !this.running.has(it))) {
      const log = openSync(this.path(`${name}.log`), "a");
      const args = ["node", "--config", this.node(name).config];
      const child = spawn(BINARY, args, { stdio: ["ignore", log, log] });
      child.on("exit", () => this.running.delete(name));
      this.running.set(name, child);
    }
  }

  async kill(names: string[]) {
    const children = names.flatMap((name) => this.running.get(name) ?? []);
    children.forEach((child) => child.kill("SIGKILL"));
    await Promise.all(children.map((child) => once(child, "exit")));
  }

  editConfig(name: string, from: string, to: string) {
    const { config } = this.node(name);
    const text = readFileSync(config, "utf8");
    if (!text.includes(from)) throw new Error(`${config} lacks ${from}`);
    writeFileSync(config, text.replace(from, to));
  }

  status = (name: string) => statusOf(this.node(name));

  async ready(names = this.names()) {
    for (const name of names)
      await eventually(`${name} ready`, async () => (await this.status(name))?.ready);
  }

  backUp = () => this.kestrel("backup", this.path("backup"));

  /** Loses every replica's disk, and restores the backup. */
  async restore() {
    const replicas = this.names("log", "ledger");
    await this.kill(replicas);
    for (const name of replicas) rmSync(this.node(name).dataDir, { recursive: true, force: true });
    for (const name of ["log-1", "ledger-1"])
      await this.kestrel("restore", this.path("backup"), "--config", this.node(name).config);
    await this.bootstrap();
  }

  /** Repeats a command until it exits with 0, and returns its output. */
  untilPasses = (...args: string[]) =>
    eventually(`${args.join(" ")} pass`, async () => {
      const ended = await this.attempt(...args);
      return ended.code ? null : ended;
    }).then(({ output }) => output);
}
