// The bench's stock wallets must make the calls that viem makes, whatever they are told.
// Each scene is played twice through a proxy that follows its script: by viem, and by `kestrel bench`.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type IncomingMessage, type ServerResponse, createServer } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { type TestContext, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import {
  type Hex,
  createWalletClient,
  defineChain,
  http,
  keccak256,
  parseTransaction,
  publicActions,
  toHex,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { devKey, eventually, post, startDevnet } from "../devnet.ts";
import { PAYEE } from "./fixtures.ts";

/** The bench pays from the first so many wallets, and viem from those after them. */
const BENCH_WALLETS = 20_000;
/** A wallet polls for the head this long after its last poll, whatever else it is waiting for. */
const POLL_MS = 4_000;
/** A wallet gives a call 10 s, some of which pass before the proxy sees it. */
const LEAST_TIMEOUT_MS = 9_000;

interface Call {
  id: number;
  method: string;
  params?: unknown[];
}
/** Answers a call. `relay` gets the node's own answer. */
type Line = (out: ServerResponse, call: Call, relay: () => Promise<object>) => unknown;
/** Each method's first answers. The node gives the rest. */
type Script = Record<string, Line[]>;
interface Scene {
  script: Script;
  /** The least time from the first call to the last, which shows the pauses. */
  leastMs?: number;
  /** How often the head is polled depends on the machine's speed. */
  pollsMeanwhile?: boolean;
}
type Span = [from: number, to: number];
interface Take {
  calls: string[];
  times: number[];
  /** When the node had one of its calls. */
  relays: Span[];
  /** When each kind of call that had no line of its own was last seen, and answered. */
  relayedAt: Map<string, Span>;
  polledAt?: number;
  threw?: string | null;
}

/** When this process was kept from running. */
const stalls: Span[] = [];
let ticked = performance.now();
function tick() {
  const [due, now] = [ticked + 10, performance.now()];
  if (now > due + 10) stalls.push([due, now]);
  return (ticked = now);
}
setInterval(tick, 10).unref();

/** How much of one span the others cover. */
function covered(spans: Span[], [from, to]: Span) {
  let sum = 0;
  for (const [start, end] of [...spans].sort(([a], [b]) => a - b)) {
    sum += Math.max(0, Math.min(end, to) - Math.max(start, from));
    from = Math.max(from, end);
  }
  return sum;
}

/** A stall can have kept a call waiting before the proxy saw it. */
const sentAt = (seenAt: number, withinMs = POLL_MS) =>
  seenAt - covered(stalls, [seenAt - withinMs, seenAt]);

/** Whether a wallet can have given up on a call by `now`. A stall can have kept the reply from it. */
function mayHaveTimedOut([seenAt, answeredAt]: Span, now: number) {
  const heardAt = answeredAt + covered(stalls, [answeredAt, answeredAt + LEAST_TIMEOUT_MS]);
  return Math.min(now, heardAt) - sentAt(seenAt, 2 * LEAST_TIMEOUT_MS) >= LEAST_TIMEOUT_MS;
}

/** Notes a poll. A scene expects the wallet to have dealt with one head before it asks for the next.
 * It may not have, if the node or the machine has taken most of the time between them. */
function isPollEarly(take: Take, now: number) {
  const last = take.polledAt;
  take.polledAt = now;
  // One that does not even keep the interval always counts.
  if (last === undefined || now - last < POLL_MS - 20) return false;
  // So does that of a wallet which has made no call that counts since before its last poll, and
  // awaited none. The calls that follow from a new head may arrive after the next poll.
  if (take.times.at(-1)! < last && take.relays.every(([, end]) => end <= last)) return false;
  return covered([...stalls, ...take.relays], [last, now]) > POLL_MS / 2;
}

// The bench's checker lets an answer be out of date only if it says so.
const HEADERS = { "content-type": "application/json", "kestrel-stale": "true" };
const encode = (call: Call, fields: object) =>
  JSON.stringify({ jsonrpc: "2.0", id: call.id, ...fields });
const reply =
  (fields: object, status = 200, headers = {}): Line =>
  (out, call) =>
    out.writeHead(status, { ...HEADERS, ...headers }).end(encode(call, fields));
const result = (value: unknown) => reply({ result: value });
const error = (code: number, message = "no", status = 200) =>
  reply({ error: { code, message } }, status);
const status =
  (code: number, headers = {}): Line =>
  (out) =>
    out.writeHead(code, headers).end("no");
const zipped =
  (value: unknown): Line =>
  (out, call) =>
    out
      .writeHead(200, { ...HEADERS, "content-encoding": "gzip" })
      .end(gzipSync(encode(call, { result: value })));
const relayed: Line = async (out, call, relay) => reply(await relay())(out, call, relay);
const closed: Line = (out) => out.destroy();
const silent: Line = () => {};
const garbled: Line = (out) => out.writeHead(200, HEADERS).end("{");
const times = (count: number, line: Line) => Array<Line>(count).fill(line);
/** The node takes the call, but the client hears something else. */
const taken =
  (line: (answer: { result?: unknown }) => Line): Line =>
  async (out, call, relay) =>
    line(await relay())(out, call, relay);

const overloaded = error(-32002, "overloaded: too many payments are beginning at this node");
const shed = error(-32010, "in doubt: overloaded");
const block = (bytes: number) => ({
  baseFeePerGas: "0x7",
  transactions: [],
  pad: "0".repeat(bytes),
});
const pending = { from: PAYEE, nonce: "0x0", blockNumber: null };
const prices = { type: "0x2", maxFeePerGas: "0x77359400", maxPriorityFeePerGas: "0x3b9aca00" };
const heads = (...numbers: number[]) => numbers.map((number) => result(toHex(number)));

/** The first two calls for the receipt get `null`, so the wallet looks for a replacement. */
const searching = (script: Script): Script => ({
  eth_getTransactionReceipt: times(2, result(null)),
  eth_blockNumber: heads(1, ...Array<number>(30).fill(2)),
  eth_getTransactionByHash: [result(pending)],
  eth_getBlockByNumber: [result(block(0))],
  ...script,
});
const unfilled = (script: Script): Script => ({ eth_fillTransaction: [overloaded], ...script });

const PREPARING: Record<string, Scene> = {
  "nothing goes wrong": { script: {} },
  "the fill is refused": { script: unfilled({}) },
  "the fill and the nonce are refused": {
    script: unfilled({ eth_getTransactionCount: [overloaded] }),
  },
  "the fill and the block are refused": {
    script: unfilled({ eth_getBlockByNumber: [overloaded] }),
  },
  "the fill and the tip are refused": {
    script: unfilled({ eth_maxPriorityFeePerGas: [overloaded] }),
  },
  "the fill and both prices are refused": {
    script: unfilled({ eth_maxPriorityFeePerGas: [overloaded], eth_gasPrice: [overloaded] }),
  },
  "the fill and the estimate are refused": { script: unfilled({ eth_estimateGas: [overloaded] }) },
  "the fill has only prices": { script: { eth_fillTransaction: [result({ tx: prices })] } },
  "the fill has no prices": {
    script: { eth_fillTransaction: [result({ tx: { nonce: "0x0", gas: "0x5208" } })] },
  },
  "the fill is null": { script: { eth_fillTransaction: [result(null)] } },
  "the fill reverts": { script: { eth_fillTransaction: [error(3, "execution reverted")] } },
  "the fill is not served": { script: { eth_fillTransaction: [error(-32601, "no", 403)] } },
  "the fill meets errors that are retried": {
    script: { eth_fillTransaction: [-32005, -32603, 429, -32005].map((code) => error(code)) },
    leastMs: 1_050,
  },
  "the fill meets a bad proxy": { script: { eth_fillTransaction: [closed, garbled, status(502)] } },
  "the fill gets a status that is final": { script: { eth_fillTransaction: [status(404)] } },
  "the fill is told when to return": {
    script: { eth_fillTransaction: [status(429, { "retry-after": "3" })] },
    leastMs: 3_000,
  },
  "the fill gets no answer": {
    script: { eth_fillTransaction: [silent] },
    leastMs: LEAST_TIMEOUT_MS,
  },
  "every connection is closed": {
    script: Object.fromEntries(
      [
        "fillTransaction",
        "getTransactionCount",
        "getBlockByNumber",
        "maxPriorityFeePerGas",
        "gasPrice",
      ].map((method) => [`eth_${method}`, times(4, closed)]),
    ),
  },
};

const SENDING: Record<string, Scene> = {
  "the send is shed": { script: { eth_sendRawTransaction: [shed, shed] } },
  "the send's reply is lost": { script: { eth_sendRawTransaction: [taken(() => status(502))] } },
  "the send is rejected": { script: { eth_sendRawTransaction: [error(-32003)] } },
};

const WAITING: Record<string, Scene> = {
  "the receipt is null": { script: searching({}), leastMs: 4_000 },
  "the first call for the receipt fails": {
    script: searching({ eth_getTransactionReceipt: [error(-32002)] }),
  },
  "a later call for the receipt fails": {
    script: searching({ eth_getTransactionReceipt: [result(null), error(-32002), result(null)] }),
    leastMs: 1_000,
  },
  "the receipt's errors come with a status that is retried": {
    script: searching({ eth_getTransactionReceipt: times(5, error(-32002, "behind", 429)) }),
    leastMs: 1_200,
  },
  "the head stands still and then leaps": {
    script: searching({
      eth_getTransactionReceipt: times(3, result(null)),
      eth_blockNumber: [...heads(1), error(-32002), ...heads(1, 4, ...Array<number>(30).fill(5))],
      eth_getBlockByNumber: times(4, zipped(block(100_000))),
    }),
    leastMs: 16_000,
  },
  "the transaction is in a block already": {
    script: searching({ eth_getTransactionByHash: [result({ ...pending, blockNumber: "0x1" })] }),
  },
  "the transaction is found late": {
    script: searching({ eth_getTransactionByHash: [result(null), error(-32002), result(pending)] }),
  },
  "the transaction cannot be looked up": {
    script: searching({ eth_getTransactionByHash: times(7, error(-32002)) }),
    leastMs: 12_600,
    pollsMeanwhile: true,
  },
  "the block is found late": {
    script: searching({ eth_getBlockByNumber: [result(null), result(null), zipped(block(0))] }),
  },
  "the block is refused": { script: searching({ eth_getBlockByNumber: [error(-32002)] }) },
  "the block is too large": {
    script: searching({
      eth_getBlockByNumber: [result, zipped, result, zipped].map((as) => as(block(10 << 20))),
    }),
    pollsMeanwhile: true,
  },
};

const notFinal = taken((answer) => {
  const data = (answer.result as { transactionHash: Hex }).transactionHash;
  return reply({ error: { code: 4, message: "not final", data } });
});
const SYNCHRONOUS: Record<string, Scene> = {
  "nothing goes wrong": { script: {} },
  "the fill is refused": { script: unfilled({}) },
  "the send is shed": { script: { eth_sendRawTransactionSync: [shed] } },
  "the send's time is up": { script: searching({ eth_sendRawTransactionSync: [notFinal] }) },
};

interface Answer {
  result?: { overloaded?: boolean } | null;
  error?: { code: number; message: string };
}

/** A starved node may say to ask again, or give up holding a receipt. No scene has such a line. */
function isPassing({ method }: Call, { result, error }: Answer, askedAt: number) {
  if (error) return error.code === -32002 || /^(busy|in doubt)/.test(error.message);
  if (method !== "eth_getTransactionReceipt") return result?.overloaded === true;
  const now = tick();
  const wasSlow =
    now - askedAt > POLL_MS || covered(stalls, [askedAt - POLL_MS, now]) > POLL_MS / 2;
  return result === null && wasSlow;
}

/** The node's first definite answer, as if it had been the first. It stops if the wallet hangs up. */
async function askNode(url: string, call: Call, out: ServerResponse) {
  const askedAt = tick();
  let answer: Answer = await post(url, call);
  while (isPassing(call, answer, askedAt) && !out.closed) {
    await sleep(50);
    answer = await post(url, call);
    if (!answer.error?.message.startsWith("already known")) continue;
    // It was this proxy's own copy that the node took.
    const hash = keccak256(call.params![0] as Hex);
    if (call.method === "eth_sendRawTransaction") return { result: hash };
    return askNode(url, { ...call, method: "eth_getTransactionReceipt", params: [hash] }, out);
  }
  return answer;
}

/** Follows the scripts of `scenes`. viem names its scene in the path. Each of the bench's wallets
 * comes from an address of its own, and gets the next scene. All else goes to `others`. */
async function startProxy(
  t: TestContext,
  node: string,
  scenes: Scene[],
  others = (body: string) => post(node, body),
) {
  const newTakes = () =>
    scenes.map((): Take => ({ calls: [], times: [], relays: [], relayedAt: new Map() }));
  const [ofViem, ofBench, addresses] = [newTakes(), newTakes(), [] as string[]];
  const senders: string[] = [];
  const cast = ({ url = "", socket }: IncomingMessage) => {
    if (url.startsWith("/viem/")) return { takes: ofViem, index: Number(url.slice(6)) };
    if (url !== "/wallet") return;
    if (!addresses.includes(socket.remoteAddress!)) addresses.push(socket.remoteAddress!);
    return { takes: ofBench, index: addresses.indexOf(socket.remoteAddress!) };
  };
  const proxy = createServer(async (incoming, out) => {
    if (incoming.method === "GET") return void out.end();
    const [body, part] = [await text(incoming), cast(incoming)];
    if (!part) return void out.end(JSON.stringify(await others(body)));
    const [call, take]: [Call, Take] = [JSON.parse(body), part.takes[part.index]];
    if (part.takes === ofBench && call.method === "eth_fillTransaction") {
      senders[part.index] = (call.params as { from: string }[])[0].from.toLowerCase();
    }
    const seenAt = tick();
    const shown = call.method === "eth_getBlockByNumber" ? call.params! : [];
    const entry = [call.method, ...shown].join(" ");
    // A wallet that has waited out a slow node or proxy calls again, and this takes that call's place.
    const before = take.relayedAt.get(entry);
    if (before && mayHaveTimedOut(before, seenAt)) {
      take.relayedAt.delete(entry);
      take.calls.splice(take.calls.lastIndexOf(entry), 1);
    }
    const turn = take.calls.filter((it) => it.split(" ")[0] === call.method).length;
    // An early poll gets the last answer again, which starts nothing, and is left out of the take.
    const isEarly = call.method === "eth_blockNumber" && isPollEarly(take, seenAt);
    if (!isEarly) {
      take.calls.push(entry);
      take.times.push(seenAt);
    }
    const line = scenes[part.index].script[call.method]?.[turn - Number(isEarly)] ?? relayed;
    const lasted: Span = [seenAt, Infinity];
    if (line === relayed && !isEarly) take.relayedAt.set(entry, lasted);
    await line(out, call, () => {
      const span: Span = [performance.now(), Infinity];
      take.relays.push(span);
      return askNode(`${node}/wallet`, call, out).finally(() => (span[1] = performance.now()));
    });
    lasted[1] = tick();
  });
  proxy.on("upgrade", (incoming: IncomingMessage, socket) => {
    const upstream = connect(Number(new URL(node).port), "127.0.0.1");
    const headers = Object.entries(incoming.headers).map(([name, value]) => `${name}: ${value}`);
    upstream.write(["GET / HTTP/1.1", ...headers, "", ""].join("\r\n"));
    socket.pipe(upstream).pipe(socket);
    socket.on("error", () => upstream.destroy());
    upstream.on("error", () => socket.destroy());
  });
  // Closing an idle connection just as it is used again would add a retry to either side.
  proxy.keepAliveTimeout = 0;
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  t.after(() => (proxy.close(), proxy.closeAllConnections()));
  const url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  return { url, ofViem, ofBench, senders };
}

interface Program {
  client: "viem" | "viem_sync";
  resends: boolean;
}

/** Pays as the bench's wallet claims to, and says at which step viem first threw. */
async function payWithViem(url: string, id: number, wallet: number, { client, resends }: Program) {
  const chain = defineChain({
    id,
    name: "Kestrel",
    nativeCurrency: { name: "coin", symbol: "COIN", decimals: 18 },
    rpcUrls: { default: { http: [url] } },
  });
  const key = privateKeyToAccount(devKey(BENCH_WALLETS + wallet));
  let signed: Hex | undefined;
  const signTransaction: typeof key.signTransaction = async (...args) =>
    (signed = await key.signTransaction(...args)) as never;
  const transport = http(url, client === "viem_sync" ? { timeout: 60_000 } : {});
  const account = { ...key, signTransaction };
  const viem = createWalletClient({ account, chain, transport }).extend(publicActions);

  let threw: string | null = null;
  try {
    const payment = { to: PAYEE, value: 1n } as const;
    if (client === "viem") await viem.sendTransaction(payment);
    else return await viem.sendTransactionSync({ ...payment, timeout: 55_000 }).then(() => null);
  } catch (first) {
    if (!signed) return "prepare";
    threw = "send";
    for (let thrown = first as { details?: string; walk(): { code?: number } } | null; thrown;) {
      if (thrown.details?.startsWith("already known")) break;
      if (!resends || thrown.walk().code === -32003) return threw;
      await sleep(1_000);
      const resent = viem.sendRawTransaction({ serializedTransaction: signed });
      thrown = await resent.then(
        () => null,
        (again) => again,
      );
    }
  }
  const hash = keccak256(signed!);
  if (await viem.waitForTransactionReceipt({ hash }).catch(() => null)) return threw;
  while (!(await viem.getTransactionReceipt({ hash }).catch(() => null))) await sleep(1_000);
  return threw ?? "wait";
}

/** Plays a workload through the proxy at `url`. Gives the report, and the history's tables. */
async function bench(net: Net, url: string, workload: string) {
  const names = ["w.toml", "proxied.json", "history.jsonl", "report.json"];
  const [file, cluster, history, report] = names.map((name) => join(net.dir, name));
  writeFileSync(cluster, JSON.stringify({ ...net.cluster, rpc: [url] }));
  writeFileSync(file, workload);
  await net.kestrel("bench", file, "--cluster", cluster, "--history", history, "--json", report);
  const lines = readFileSync(history, "utf8").trim().split("\n");
  const rows = lines.map((line) => JSON.parse(line));
  const table = (name: string) => rows.filter((row) => row[0] === name).map((row) => row[2]);
  return { report: JSON.parse(readFileSync(report, "utf8")), table };
}

async function compare(t: TestContext, net: Net, program: Program, named: Record<string, Scene>) {
  const scenes = Object.values(named);
  const { url, ofViem, ofBench, senders } = await startProxy(t, net.url, scenes);
  const { table } = await bench(
    net,
    url,
    `population = { wallets = ${BENCH_WALLETS}, banks = 3, allocations = 0 }
    stock = { client = "${program.client}" }
    phase = [{ duration_s = 1, burst_tx = ${scenes.length}, resend_shed = ${program.resends} }]
    [load]
    stock_share = 1
    ${["tx_per_s", "edits_per_s", "leg_share", "erc20_share", "sender_zipf"].join(" = 0\n")} = 0`,
  );
  const [wallets, txs] = [table("wallet"), table("tx")];
  for (const { tx, threw } of table("stockPayment")) {
    ofBench[senders.indexOf(wallets[txs[tx].sender][0].toLowerCase())].threw = threw;
  }

  const { chainId } = net.cluster;
  await Promise.all(
    ofViem.map(async (take, index) => {
      take.threw = await payWithViem(`${url}/viem/${index}`, chainId, index, program);
    }),
  );
  // viem may throw while another of its calls is still being retried.
  const made = () => ofViem.flatMap((take) => take.calls).length;
  for (let before = -1; made() > before; await sleep(2_000)) before = made();

  for (const [index, [name, { leastMs = 0, pollsMeanwhile }]] of Object.entries(named).entries()) {
    await t.test(name, () => {
      // Calls that are under way together arrive in any order.
      const summary = ({ calls, threw }: Take) => ({
        calls: calls.filter((call) => !pollsMeanwhile || call !== "eth_blockNumber").sort(),
        threw,
      });
      assert.deepEqual(summary(ofBench[index]), summary(ofViem[index]));
      for (const { times } of [ofViem[index], ofBench[index]]) {
        // A timer may fire a moment early.
        assert.ok(
          times.at(-1)! - sentAt(times[0]) >= leastMs - 20,
          `it paused less than ${leastMs} ms`,
        );
      }
    });
  }
}

type Net = Awaited<ReturnType<typeof startDevnet>>;
const CASES: [string, Program, Record<string, Scene>][] = [
  ["viem", { client: "viem", resends: false }, { ...PREPARING, ...SENDING, ...WAITING }],
  ["viem in the wallet guide's loop", { client: "viem", resends: true }, SENDING],
  ["viem's synchronous send", { client: "viem_sync", resends: false }, SYNCHRONOUS],
];
const wallets = String(BENCH_WALLETS + 100);
const start = () => startDevnet({ wallets, rpcs: "1" });
const [ofBatches, ...nets] = await Promise.all([start(), ...CASES.map(start)]);

describe("the bench makes the same calls as", { concurrency: true }, () => {
  for (const [index, [name, program, scenes]] of CASES.entries()) {
    test(name, (t) => compare(t, nets[index], program, scenes));
  }
});

test("the generator's own wallets resend shed bytes only if asked to", async (t) => {
  const net = ofBatches;
  for (const resends of [true, false]) {
    // The wallet's first send is shed, and its two later nonces are let in. Nothing fills the gap
    // until the bench has surely counted them as waiting.
    const [nonce, later] = [resends ? 0 : 4, new Set<Hex>()];
    let [first, acceptedAt] = ["", Infinity];
    const haveWaited = (now = tick()) =>
      now - acceptedAt - covered(stalls, [acceptedAt, now]) > 750;
    const answer = async (call: Call) => {
      const [raw] = call.params as Hex[];
      if ((parseTransaction(raw).nonce ?? 0) !== nonce) {
        const answered: Answer = await post(net.url, call);
        const isAccepted = answered.result ?? answered.error?.message.startsWith("already known");
        if (isAccepted && later.add(raw).size === 2) acceptedAt = Math.min(acceptedAt, tick());
        return answered;
      }
      first ||= raw;
      if (raw === first && !(resends && haveWaited())) {
        return { id: call.id, error: { code: -32010, message: "in doubt: overloaded" } };
      }
      await eventually("the later nonces wait", haveWaited);
      return post(net.url, call);
    };
    const { url } = await startProxy(t, net.url, [], async (body) =>
      body.includes("eth_send") ? Promise.all(JSON.parse(body).map(answer)) : post(net.url, body),
    );
    // Without a resend, the last phase's payment fills the gap.
    const { report } = await bench(
      net,
      url,
      `population = { wallets = 1, banks = 3, allocations = 0 }
      load = { tx_per_s = 0, edits_per_s = 0, leg_share = 0, resend_shed = ${resends} }
      phase = [{ duration_s = 0.001, burst_tx = 3 }, { duration_s = 5 }, { duration_s = 1, burst_tx = 1 }]`,
    );
    const { notAccepted, resentAfterShed, behindOwnNonce, notBehindOwnNonce } = report;
    assert.deepEqual([notAccepted, resentAfterShed.count], resends ? [0, 1] : [1, 0]);
    assert.ok(behindOwnNonce.count >= 2);
    assert.equal(behindOwnNonce.count + notBehindOwnNonce.count, report.finalized);
  }
});
