// A devnet for one test, whose nodes the test may kill, start and restore.

import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { readFileSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { Connection } from "kestrel-client";
import { type Hex, type TransactionSerializableEIP1559, keccak256, toHex } from "viem";
import { type PrivateKeyAccount, privateKeyToAccount } from "viem/accounts";
import { GATEWAY, kestrel } from "../../examples/typescript/kestrel.ts";
import { PAYEE, withdrawal } from "../clients/fixtures.ts";
import { type Cluster, devKey, eventually, post, request, startDevnet } from "../devnet.ts";
import { need } from "./expected.ts";

export type Node = Cluster["nodes"][number];
export type Chain = Awaited<ReturnType<typeof startChain>>;
export type Fields = Partial<TransactionSerializableEIP1559>;

const BINARY = process.env.KESTREL ?? "kestrel";
const IN_DOUBT = -32010;

export const wallet = (index: number) => privateKeyToAccount(devKey(index));

/** A payment of one wei with the first nonce, unless `fields` say otherwise. */
export async function sign(from: PrivateKeyAccount, fields: Fields = {}) {
  const fees = { gas: 300_000n, maxFeePerGas: 2n * 10n ** 9n, maxPriorityFeePerGas: 10n ** 9n };
  const usual = { chainId: kestrel.id, nonce: 0, to: PAYEE, value: 1n, ...fees } as const;
  const raw = await from.signTransaction({ ...usual, ...fields });
  return { raw, hash: keccak256(raw) };
}

export const withdrawing = (allocation: Hex): Fields => ({
  to: GATEWAY,
  data: withdrawal(allocation),
});

/** The reply to a call, which is empty if the node cannot be reached. */
export const ask = (url: string, method: string, params: unknown[] = [], token = "") =>
  post(url, request(method, ...params), token).catch(() => ({}));

/** Process IDs are reused, so this also checks that the process is still that node. */
export function isRunning(node: Node) {
  try {
    return readFileSync(`/proc/${node.pid}/cmdline`, "utf8").includes(node.config);
  } catch {
    return false;
  }
}

export function signal(nodes: Node[], name: NodeJS.Signals) {
  nodes.filter(isRunning).forEach((node) => process.kill(node.pid, name));
}

export const statusOf = (node: Node) =>
  fetch(`${node.ops}/status`)
    .then((reply) => reply.json())
    .catch(() => ({}));

export async function kill(nodes: Node[]) {
  signal(nodes, "SIGKILL");
  const isGone = async (node: Node) => !(await fetch(node.ops).catch(() => null));
  for (const node of nodes) await eventually(`the end of ${node.name}`, () => isGone(node));
}

export async function ready(nodes: Node[]) {
  for (const node of nodes)
    await eventually(`${node.name} ready`, async () => (await statusOf(node)).ready);
}

export function wipe(nodes: Node[]) {
  nodes.forEach((node) => rmSync(node.dataDir, { recursive: true, maxRetries: 5 }));
}

/** `flags` are those of `kestrel devnet`. The chain has one node of most roles, unless they say more. */
export async function startChain(t: TestContext, flags: Record<string, string> = {}) {
  const started: Node[] = [];
  t.after(() => signal(started, "SIGKILL"));
  const usual = { rpcs: "1", builders: "1", "reference-participants": "0", "block-time": "500ms" };
  const { private: isPrivate, ...all }: Record<string, string> = { ...usual, ...flags };
  const net = await startDevnet(all, "--faults", ...(isPrivate ? ["--private"] : []));
  const { cluster, dir, url } = net;
  started.push(...cluster.nodes);

  const nodes = (...roles: string[]) => cluster.nodes.filter((node) => roles.includes(node.role));
  /** Starts nodes that are down, until the test ends. */
  const start = (down: Node[]) => {
    t.signal.throwIfAborted();
    for (const node of down) {
      node.pid = spawn(BINARY, ["node", "--config", node.config], { stdio: "ignore" }).pid!;
      started.push(node);
    }
  };
  /** Runs a command that may fail. */
  const command = (...args: string[]) =>
    new Promise<{ isOk: boolean; said: string }>((done) => {
      const options = { env: { ...process.env, KESTREL_CLUSTER: dir }, signal: t.signal };
      execFile(BINARY, args, options, (error, out, err) => done({ isOk: !error, said: out + err }));
    });
  /** Calls Harrowgate until a replica answers, and returns its reply. */
  const harrowgate = (token: string, method: string, params: object = {}) => {
    const call = /^(get|list)/.test(method) ? params : { commandId: randomUUID(), ...params };
    return eventually(`an answer to ${method}`, async () => {
      for (const replica of cluster.ledger) {
        const reply = await ask(replica, `harrowgate_${method}`, [call], token);
        if (reply.id && reply.error?.code !== IN_DOUBT) return reply;
      }
    });
  };
  const operator = async (method: string, params: object = {}) => {
    const { result, error } = await harrowgate(cluster.operatorToken, method, params);
    return need(result, `${method} to succeed: ${error?.message}`);
  };
  /** The operator's updates of one kind. */
  const updates = async (kind: string) => {
    const page = await operator("getUpdates", { after: "0x0", limit: toHex(5000) });
    return page.updates.filter((update: { kind: string }) => update.kind === kind);
  };
  /** Repeats a read until it has a result. */
  const read = (method: string, params: unknown[] = [], token = "") =>
    eventually(method, async () => (await ask(url, method, params, token)).result);
  const send = async (from: PrivateKeyAccount, fields: Fields = {}, token = "") => {
    const { raw, hash } = await sign(from, fields);
    await eventually("an accepted send", async () => {
      const { result, error } = await ask(url, "eth_sendRawTransaction", [raw], token);
      return result ?? error?.message.includes("already known");
    });
    return hash;
  };
  /** Waits for a status that matches `pattern`. */
  const status = (hash: Hex, pattern: RegExp, token = "") =>
    eventually(`the status ${pattern}`, async () => {
      const seen = await read("kestrel_getTransactionStatus", [hash], token);
      return pattern.test(seen.status) && seen;
    });
  /** Sends a transaction, and returns its last status. */
  const pay = async (from: PrivateKeyAccount, fields: Fields = {}, token = "") => {
    const hash = await send(from, fields, token);
    return { hash, ...(await status(hash, /finalized|refused/, token)) };
  };

  const [archive, away, saved] = ["archive", "away", "backup"].map((name) => join(dir, name));
  const backUp = async () => {
    rmSync(saved, { recursive: true, force: true });
    await net.kestrel("backup", saved);
    return saved;
  };
  /** Loses every replica's disk, and restores the backup or another source up to the review. */
  const restore = async (source = [saved]) => {
    const replicas = nodes("ledger", "log");
    await kill(replicas);
    wipe(replicas);
    for (const role of ["ledger", "log"])
      await net.kestrel("restore", ...source, "--config", nodes(role)[0].config);
    start(replicas);
    let replace: string[] = [];
    await eventually("a bootstrap", async () => {
      const { isOk, said } = await command("bootstrap", "--old-hosts-off", ...replace);
      replace = said.match(/--replace [\d,]*\d/)?.[0].split(" ") ?? replace;
      return isOk;
    });
  };
  const reopen = async (...consent: string[]) => {
    await eventually("the end of the review", async () => {
      const reopens = async (...more: string[]) =>
        (await command("operator", "reopen", ...more)).isOk;
      return (await reopens()) || reopens("--confirm-end", ...consent);
    });
    const connection = new Connection(url, { viewer: wallet(0) });
    const recovery = () => connection.request({ method: "kestrel_getRecovery" }).catch(() => 0);
    await eventually("the restored chain", async () => Number(await recovery()));
  };
  return {
    ...net,
    nodes,
    start,
    command,
    harrowgate,
    operator,
    updates,
    read,
    send,
    status,
    pay,
    backUp,
    restore,
    reopen,
    unmountArchive: () => renameSync(archive, away),
    mountArchive: () => renameSync(away, archive),
  };
}
