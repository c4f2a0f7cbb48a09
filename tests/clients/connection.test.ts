// One table of cases for the TypeScript and the Python package, against a scripted node.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { createInterface } from "node:readline";
import { type TestContext, after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection, type Options, acceptBefore } from "kestrel-client";
import { type AccessList, type Hex, keccak256, toHex, zeroAddress } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { PATIENCE_MS, devKey, eventually } from "../devnet.ts";
import { type Asked, type Reply, closedPort, failure, http, result, serve } from "./proxy.ts";

interface Subject {
  request(method: string, ...params: unknown[]): Promise<any>;
  deliver(signed: string): Promise<unknown>;
  outcome(hash: string): Promise<unknown>;
  /** Gives the verdict, and its block or its reason. */
  settle(signed: string, timeoutMs?: number, isUnique?: boolean): Promise<string>;
}
type Settings = Required<Omit<Options, "viewer" | "chainId" | "tokenLifeMs">> & {
  viewerKey?: Hex;
  chainId?: number;
  tokenLifeMs?: number;
};

const python = spawn("python", ["tests/clients/python_connection.py"], {
  stdio: ["pipe", "pipe", "inherit"],
});
after(() => python.kill());
const replies = new EventEmitter();
createInterface(python.stdout).on("line", (line) => {
  const reply = JSON.parse(line);
  replies.emit(`${reply.id}`, reply);
});
let ids = 0;

const PACKAGES: Record<string, (urls: string[], settings: Settings) => Promise<Subject>> = {
  async TypeScript(urls, { viewerKey, ...settings }) {
    const viewer = viewerKey && privateKeyToAccount(viewerKey);
    const connection = new Connection(urls, { ...settings, viewer });
    return {
      request: (method, ...params) => connection.request({ method, params }),
      deliver: (signed) => connection.deliver(signed),
      async outcome(hash) {
        const { hash: _, blockNumber, ...rest } = await connection.outcome(hash);
        return { ...rest, blockNumber: Number(blockNumber) };
      },
      async settle(signed, timeoutMs, isUnique) {
        const fate = await connection.settle(signed, { timeoutMs, isUnique });
        if (fate.verdict === "unknown") return fate.verdict;
        return `${fate.verdict} ${fate.verdict === "paid" ? fate.blockNumber : fate.reason}`;
      },
    };
  },
  async Python(urls, { patienceMs, timeoutMs, acceptStale, headers, ...ofTokens }) {
    const number = ids++;
    const call = async (verb: string, ...args: unknown[]) => {
      const id = ids++;
      python.stdin.write(`${JSON.stringify([id, number, verb, args])}\n`);
      const [{ result, error }] = await once(replies, `${id}`);
      if (error) throw Object.assign(new Error(), error);
      return result;
    };
    await call("new", urls, patienceMs, timeoutMs, acceptStale, headers, ofTokens);
    return {
      request: (method, ...params) => call("request", method, params),
      deliver: (signed) => call("deliver", signed),
      outcome: (hash) => call("outcome", hash),
      settle: (signed, timeoutMs = PATIENCE_MS, isUnique = false) =>
        call("settle", signed, timeoutMs, isUnique),
    };
  },
};

const USUAL = { patienceMs: PATIENCE_MS, timeoutMs: PATIENCE_MS, acceptStale: false, headers: {} };
const [SEND, SYNC] = ["eth_sendRawTransaction", "eth_sendRawTransactionSync"];
/** It ends with an access list's entry for an ID. */
const SIGNED = `0x02abf794${"00".repeat(20)}e1a0${"cd".repeat(32)}` as const;
const HASH = keccak256(SIGNED);
const STALE = { "kestrel-stale": "true" };
const RECEIPT = { status: "0x1", blockNumber: "0x7" };
const under = (recovery: number) => ({ "kestrel-recovery": `${recovery}` });
const known = () => failure(-32010, `already known: ${HASH} is accepted`, HASH);
const rejected = (reason: string) => failure(-32003, reason, { reason });
const unauthenticated = () =>
  new Response(failure(-32007, "no token", { reason: "unauthenticated" }).body, { status: 401 });

/** After each of these, the call may have run. */
const LOSSES: Record<string, () => Reply> = {
  "a reset": () => "reset",
  "HTTP 502": () => http(502),
  "a page of HTML": () => new Response("<html>"),
  "JSON that is no reply": () => Response.json({ ok: true }),
  "another request's result": () => result("0x9", {}, 2),
  "another request's rejection": () =>
    Response.json({ id: 2, error: { code: -32003, message: "", data: { reason: "blob" } } }),
  "a rejection with no ID": () =>
    Response.json({ id: null, error: { code: -32003, message: "", data: { reason: "blob" } } }),
  "-32002": () => failure(-32002, "behind"),
  "-32603": () => failure(-32603, "cannot read its disk"),
  "a withheld reply": () => failure(-32005, "limit exceeded: too many replies; ask again shortly"),
  "in doubt": () => failure(-32010, "in doubt: this node cannot tell", HASH),
};
const TURNED_AWAY: Record<string, () => Reply> = {
  "HTTP 429": () => http(429),
  busy: () => failure(-32005, "busy: too many calls are waiting; try again shortly"),
  overloaded: () => failure(-32010, "in doubt: overloaded; send the same bytes again later", HASH),
};

/** A chain with one log in each block, whose node searches at most `span` blocks at once. */
class Chain {
  head = 3;
  recovery = 0;
  /** Blocks from this one on have other hashes. */
  forkedAt = Infinity;
  span = Infinity;

  answer = ({ method, params: [first] }: Asked): Reply => {
    const headers = under(this.recovery);
    if (method === "eth_getHeaderByNumber") {
      const number = first === "latest" ? this.head : Number(first);
      const hash = `${number >= this.forkedAt ? "forked" : "block"} ${number}`;
      return result(number > this.head ? null : { number: toHex(number), hash }, headers);
    }
    assert.deepEqual([method, first.address], ["eth_getLogs", "0xa"]);
    const [from, to] = [Number(first.fromBlock), Number(first.toBlock)];
    assert.ok(from <= to && to <= this.head);
    if (to - from >= this.span) return failure(-32005, "limit exceeded: too many logs");
    return result(numbers(from, to), headers);
  };
}

const numbers = (from: number, to: number) =>
  Array.from({ length: to - from + 1 }, (_, index) => from + index);

for (const [language, connect] of Object.entries(PACKAGES)) {
  describe(language, () => {
    /** The node gives these replies in turn, and the test must use them all. */
    const scripted = async (t: TestContext, script: Reply[], settings: Partial<Settings> = {}) => {
      const url = await serve(t, () => script.shift() ?? http(404));
      t.after(() => assert.equal(script.length, 0));
      return connect([url], { ...USUAL, ...settings });
    };

    for (const [fault, reply] of Object.entries(LOSSES)) {
      test(`after ${fault}, a read is repeated, and its own resend gets the hash`, async (t) => {
        const node = await scripted(t, [reply(), result("0x5"), reply(), known()]);
        assert.equal(await node.request("eth_blockNumber"), "0x5");
        assert.equal(await node.request(SEND, SIGNED), HASH);
      });
    }

    for (const [fault, reply] of Object.entries(TURNED_AWAY)) {
      test(`after ${fault}, a send is repeated, but a copy that is known is not its own`, async (t) => {
        const node = await scripted(t, [reply(), known(), reply(), result(HASH)]);
        await assert.rejects(node.request(SEND, SIGNED), { name: "AlreadyAccepted", hash: HASH });
        assert.equal(await node.request(SEND, SIGNED), HASH);
      });
    }

    test("a node that hangs is left for the next URL, where calls then stay", async (t) => {
      let hung = 0;
      const first = await serve(t, () => (hung++, "hang"));
      const second = await serve(t, ({ headers }) => result(headers.authorization));
      const headers = { authorization: "Bearer x\r\n" };
      const node = await connect([first, second], { ...USUAL, timeoutMs: 2_000, headers });
      assert.equal(await node.request("eth_chainId"), "Bearer x");
      const before = hung;
      assert.equal(await node.request("eth_chainId"), "Bearer x");
      assert.ok(before > 0 && hung === before);
    });

    test("so is one that outlasts only the caller's own limit", async (t) => {
      const final = result.bind(null, {
        status: "finalized",
        result: "success",
        blockNumber: "0x7",
      });
      const first = await serve(t, () => "hang");
      const second = await serve(t, ({ method }) => (method === SEND ? known() : final()));
      const node = await connect([first, second], USUAL);
      await eventually("a verdict", async () => (await node.settle(SIGNED, 500)) === "paid 7");
    });

    test("no two requests have the same ID", async (t) => {
      const seen = new Set();
      const url = await serve(t, ({ body }) => result(seen.add(JSON.parse(body).id).size));
      for (const count of [1, 2, 3]) {
        assert.equal(await (await connect([url], USUAL)).request("eth_chainId"), count);
      }
    });

    test("a definite error is given at once, whole", async (t) => {
      const limit = failure(-32005, "limit exceeded: too many logs");
      const node = await scripted(t, [failure(3, "reverted", "0x01"), limit, rejected("blob")]);
      await assert.rejects(node.request("eth_call"), { name: "NodeError", code: 3, data: "0x01" });
      await assert.rejects(node.request("eth_getLogs"), { name: "NodeError", code: -32005 });
      await assert.rejects(node.request(SEND, SIGNED), { code: -32003, data: { reason: "blob" } });
    });

    test("no stale read is given, nor a stale error, but a receipt and `unknown` are", async (t) => {
      const node = await scripted(t, [
        result("0x0", STALE),
        failure(3, "reverted", "0x", STALE),
        result("0x9"),
        result(null, STALE),
        result(RECEIPT, STALE),
        result({ status: "unknown" }, STALE),
      ]);
      assert.equal(await node.request("eth_call"), "0x9");
      assert.deepEqual(await node.request("eth_getTransactionReceipt", HASH), RECEIPT);
      assert.equal((await node.request("kestrel_getTransactionStatus", HASH)).status, "unknown");
    });

    test("a stale head is given only if no node has a better one", async (t) => {
      const [stale, fresh] = [
        await serve(t, () => result("0x3", STALE)),
        await serve(t, () => result("0x4")),
      ];
      assert.equal(await (await connect([stale, fresh], USUAL)).request("eth_blockNumber"), "0x4");
      assert.equal(await (await connect([stale, stale], USUAL)).request("eth_blockNumber"), "0x3");
    });

    test("a connection that accepts stale replies gives them", async (t) => {
      const node = await scripted(t, [result("0x0", STALE)], { acceptStale: true });
      assert.equal(await node.request("eth_getBalance"), "0x0");
    });

    test("an error that comes with HTTP 429 is repeated, and named at the bound", async (t) => {
      const behind = () => new Response(failure(-32002, "behind").body, { status: 429 });
      const node = await scripted(t, [behind(), result("0x5")]);
      assert.equal(await node.request("eth_blockNumber"), "0x5");
      const hasty = await scripted(t, [behind()], { patienceMs: 0 });
      await assert.rejects(hasty.request("eth_blockNumber"), { message: /HTTP 429 behind$/ });
    });

    test("a node with a lower recovery number is not believed", async (t) => {
      const node = await scripted(t, [
        result(1, under(5)),
        result(2, under(4)),
        result(3, under(5)),
      ]);
      assert.deepEqual([await node.request("a"), await node.request("b")], [1, 3]);
    });

    test("a recovery number that stays lower ends even the wait for an outcome", async (t) => {
      const script = [result(1, under(5)), result(null, under(4))];
      const node = await scripted(t, script, { patienceMs: 0 });
      await node.request("eth_blockNumber");
      await assert.rejects(node.outcome(HASH), { name: "OlderHistory", message: /4, and 5 was/ });
    });

    test("at the bound a read has no answer, and a send is in doubt with its bytes", async (t) => {
      const url = await serve(t, () => failure(-32002, "behind"));
      const node = await connect([`${url}/secret`], { ...USUAL, patienceMs: 300 });
      const message = /eth_call after attempt \d+, at 127.0.0.1:\d+: behind$/;
      await assert.rejects(node.request("eth_call"), { name: "NoAnswer", message });
      const doubt = { name: "InDoubt", hash: HASH, signed: SIGNED };
      await assert.rejects(node.request(SEND, SIGNED), doubt);
      await assert.rejects(node.deliver(SIGNED), doubt);
    });

    test("a proxy's refusal is not repeated, and settles no earlier attempt", async (t) => {
      const denied = failure(-32601, "not allowed here");
      const node = await scripted(t, [http(403), "reset", http(403), "reset", denied]);
      await assert.rejects(node.request("eth_call"), { name: "NoAnswer", message: /HTTP 403/ });
      await assert.rejects(node.request(SEND, SIGNED), { name: "InDoubt" });
      await assert.rejects(node.request(SEND, SIGNED), { name: "InDoubt" });
    });

    test("a first attempt that finds its bytes known is no success, except to `deliver`", async (t) => {
      const node = await scripted(t, [known(), known(), rejected("refused"), rejected("refused")]);
      await assert.rejects(node.request(SEND, SIGNED), { name: "AlreadyAccepted", hash: HASH });
      assert.equal(await node.deliver(SIGNED), HASH);
      await assert.rejects(node.request(SEND, SIGNED), { code: -32003 });
      assert.equal(await node.deliver(SIGNED), HASH);
    });

    test("its own resend gets the hash of bytes that were refused, but no other rejection", async (t) => {
      const script: Reply[] = ["reset", rejected("nonce_too_low"), "reset", rejected("refused")];
      const node = await scripted(t, script);
      await assert.rejects(node.request(SEND, SIGNED), { code: -32003 });
      assert.equal(await node.request(SEND, SIGNED), HASH);
    });

    test("no rejection that can pass settles an attempt that no node answered", async (t) => {
      const poor = () => rejected("insufficient_funds");
      const inDoubt = { name: "InDoubt", hash: HASH, message: /insufficient_funds/ };
      for (const lost of ["reset", http(504), new Response("<html>")] as const) {
        const node = await scripted(t, [lost, poor(), poor(), rejected("nonce_too_low")]);
        await assert.rejects(node.request(SEND, SIGNED), inDoubt);
        await assert.rejects(node.deliver(SIGNED), inDoubt);
        await assert.rejects(node.deliver(SIGNED), { name: "NodeError", code: -32003 });
      }
      const answered = await scripted(t, [LOSSES["in doubt"](), poor()]);
      await assert.rejects(answered.deliver(SIGNED), { name: "NodeError", code: -32003 });
    });

    test("an attempt at a URL that refuses the connection has not run", async (t) => {
      const script = [known(), rejected("insufficient_funds")];
      const urls = [await closedPort(), await serve(t, () => script.shift()!)];
      const [first, second] = [await connect(urls, USUAL), await connect(urls, USUAL)];
      await assert.rejects(first.request(SEND, SIGNED), { name: "AlreadyAccepted" });
      await assert.rejects(second.request(SEND, SIGNED), { name: "NodeError", code: -32003 });
    });

    test("a filter that starts in an outage has all that is committed after it", async (t) => {
      const chain = new Chain();
      const stale = result({ number: toHex(chain.head), hash: "block 3" }, STALE);
      const url = await serve(t, (asked) => (chain.head++ === 3 ? stale : chain.answer(asked)));
      const node = await connect([url], USUAL);
      const id = await node.request("eth_newFilter", { address: "0xa" });
      assert.deepEqual(await node.request("eth_getFilterChanges", id), [4, 5]);
    });

    test("a second payment with the same bytes fails, though its first reply is lost", async (t) => {
      const node = await scripted(t, [result(HASH), "reset", known()]);
      assert.equal(await node.request(SEND, SIGNED), HASH);
      await assert.rejects(node.request(SEND, SIGNED), { name: "AlreadyAccepted" });
    });

    test("of two equal sends at once one succeeds, even if the node's hash comes last", async (t) => {
      const script: Reply[] = ["reset", known()];
      let release: ((reply: Reply) => void) | undefined;
      const held = () => new Promise<Reply>((resolve) => (release = resolve));
      const node = await connect(
        [await serve(t, () => (release ? script.shift()! : held()))],
        USUAL,
      );
      const first = node.request(SEND, SIGNED);
      await eventually("the first send", () => release);
      assert.equal(await node.request(SEND, SIGNED), HASH);
      release!(result(HASH));
      await assert.rejects(first, { name: "AlreadyAccepted" });
    });

    test("a synchronous send whose reply is lost still gets its receipt", async (t) => {
      const node = await scripted(t, ["reset", known(), result(null), result(RECEIPT), known()]);
      assert.deepEqual(await node.request(SYNC, SIGNED, 55_000), RECEIPT);
      await assert.rejects(node.request(SYNC, SIGNED), { name: "AlreadyAccepted" });
    });

    test("if its time is up first, it says that the transaction is accepted", async (t) => {
      const script: Reply[] = ["reset", known()];
      const node = await connect([await serve(t, () => script.shift() ?? result(null))], USUAL);
      await assert.rejects(node.request(SYNC, SIGNED, 50), { code: 4, data: HASH });
    });

    test("the wait for an outcome outlasts its patience, and tells the three ends apart", async (t) => {
      const script = [
        http(502),
        result(null),
        result({ status: "accepted" }),
        http(502),
        result(null),
        result(RECEIPT),
        result({ ...RECEIPT, status: "0x0" }),
        result({ ...RECEIPT, status: "0x0", refusalReason: "bank_frozen" }),
      ];
      const node = await scripted(t, script, { patienceMs: 0 });
      const ends = [await node.outcome(HASH), await node.outcome(HASH), await node.outcome(HASH)];
      assert.deepEqual(ends, [
        { status: "success", blockNumber: 7 },
        { status: "reverted", blockNumber: 7 },
        { status: "refused", blockNumber: 7, reason: "bank_frozen" },
      ]);
    });

    test("that wait ends if a recovery has lost the transaction", async (t) => {
      const before = [result(null, under(0)), result({ status: "accepted" }, under(0))];
      const node = await scripted(t, [...before, result(null, under(1)), result(null, under(1))]);
      await assert.rejects(node.outcome(HASH), { name: "NotAccepted", hash: HASH });
    });

    test("filters give each change once, though every other reply is lost", async (t) => {
      const chain = new Chain();
      let calls = 0;
      const url = await serve(t, (asked) => (calls++ % 2 ? chain.answer(asked) : "reset"));
      const node = await connect([url], USUAL);
      const ids = [
        await node.request("eth_newFilter", { address: "0xa" }),
        await node.request("eth_newFilter", { address: "0xa", fromBlock: "0x2", toBlock: "0x4" }),
        await node.request("eth_newBlockFilter"),
      ];
      const poll = async () => {
        const changes = [];
        for (const id of ids) changes.push(await node.request("eth_getFilterChanges", id));
        return changes;
      };
      assert.deepEqual(await poll(), [[], [2, 3], []]);
      chain.head = 5;
      assert.deepEqual(await poll(), [[4, 5], [4], ["block 4", "block 5"]]);
      assert.deepEqual(await poll(), [[], [], []]);
      assert.deepEqual(await node.request("eth_getFilterLogs", ids[1]), [2, 3, 4]);
      assert.equal(await node.request("eth_uninstallFilter", ids[0]), true);
    });

    test("a filter splits a search that is too large, and a failed poll skips nothing", async (t) => {
      const chain = Object.assign(new Chain(), { head: 40, span: 3 });
      let calls = 0;
      const url = await serve(t, (asked) => (++calls % 7 ? chain.answer(asked) : http(502)));
      const node = await connect([url], { ...USUAL, patienceMs: 0 });
      const id = await node.request("eth_newFilter", { address: "0xa", fromBlock: "earliest" });
      const heard = [];
      for (let polls = 0; polls < 40; polls++) {
        heard.push(...(await node.request("eth_getFilterChanges", id).catch(() => [])));
      }
      assert.deepEqual(heard, numbers(0, 40));
    });

    test("two polls at once give no change twice", async (t) => {
      const node = await connect([await serve(t, new Chain().answer)], USUAL);
      const id = await node.request("eth_newFilter", { address: "0xa", fromBlock: "0x1" });
      const polls = numbers(1, 8).map(() => node.request("eth_getFilterChanges", id));
      assert.deepEqual((await Promise.all(polls)).flat(), [1, 2, 3]);
    });

    test("a filter outlasts a recovery only if that undid no block which it had seen", async (t) => {
      const chain = new Chain();
      const node = await connect([await serve(t, chain.answer)], USUAL);
      const id = await node.request("eth_newFilter", { address: "0xa" });
      const poll = () => node.request("eth_getFilterChanges", id);
      Object.assign(chain, { head: 5, recovery: 1, forkedAt: 4 });
      assert.deepEqual(await poll(), [4, 5]);
      for (const head of [4, 9]) {
        Object.assign(chain, { head, recovery: 2, forkedAt: Infinity });
        await assert.rejects(poll(), { code: -32001, message: /has undone blocks/ });
      }
    });

    test("a lost poll of a node's own filter is an error, and not a silent gap", async (t) => {
      const node = await scripted(t, [result("0x1"), "reset"]);
      const id = await node.request("eth_newPendingTransactionFilter");
      await assert.rejects(node.request("eth_getFilterChanges", id), { name: "NoAnswer" });
    });

    test("`settle` waits through every status that may change", async (t) => {
      const open = ["proposed", "refusing", "unknown"].map((status) => ({ status }));
      const ends = {
        "paid 7": { status: "finalized", result: "success", blockNumber: "0x7" },
        "not paid reverted": { status: "finalized", result: "reverted", blockNumber: "0x7" },
        "not paid bank_frozen": { status: "refused", reason: "bank_frozen" },
        "not paid expired": { status: "expired" },
      };
      for (const [verdict, end] of Object.entries(ends)) {
        const statuses = open.splice(0).flatMap((it) => [result(it), result(it, STALE)]);
        const node = await scripted(t, [result(HASH), ...statuses, result(end, STALE)]);
        assert.equal(await node.settle(SIGNED), verdict);
      }
    });

    test("`settle` takes no bytes without an ID, since an equal payment would be paid too", async (t) => {
      const account = privateKeyToAccount(keccak256("0x"));
      const sign = (accessList: AccessList) =>
        account.signTransaction({ chainId: 1, to: zeroAddress, maxFeePerGas: 9n, accessList });
      const paid = result({ status: "finalized", result: "success", blockNumber: "0x7" });
      const url = await serve(t, ({ method }) => (method === SEND ? known() : paid.clone()));
      const node = await connect([url], USUAL);
      const [limit, id] = acceptBefore(1);
      for (const list of [[], [limit], [{ ...id, storageKeys: [] }]]) {
        await assert.rejects(node.settle(await sign(list)), { name: "TypeError" });
      }
      for (const keys of [1, 2, 8]) {
        const storageKeys = Array(keys).fill(id.storageKeys[0]);
        assert.equal(await node.settle(await sign([limit, { ...id, storageKeys }])), "paid 7");
      }
      assert.equal(await node.settle(await sign([]), PATIENCE_MS, true), "paid 7");
    });

    test("`settle` sends again what a recovery has lost", async (t) => {
      const node = await scripted(t, [known(), result(null), rejected("expired")]);
      assert.equal(await node.settle(SIGNED), "not paid expired");
    });

    test("a rejection that may pass settles nothing, since a repeat may pay", async (t) => {
      const poor = () => rejected("insufficient_funds");
      const never = await scripted(t, [poor(), result(null), rejected("expired")]);
      assert.equal(await never.settle(SIGNED), "not paid expired");
      const url = await serve(t, ({ method }) => (method === SEND ? poor() : result(null)));
      assert.equal(await (await connect([url], USUAL)).settle(SIGNED, 1_000), "unknown");
    });

    test("`settle` has the verdict of a node that sheds every send", async (t) => {
      const node = await scripted(t, [TURNED_AWAY.overloaded(), result({ status: "expired" })]);
      assert.equal(await node.settle(SIGNED), "not paid expired");
    });

    test("`settle` leaves a node that is cut off", async (t) => {
      const at = (status: object, headers = {}) =>
        serve(t, ({ method }) => (method === SEND ? known() : result(status, headers)));
      const urls = [await at({ status: "unknown" }, STALE), await at({ status: "expired" })];
      assert.equal(await (await connect(urls, USUAL)).settle(SIGNED), "not paid expired");
    });

    test("`settle` says `unknown` when its time is up, and never guesses", async (t) => {
      const open = ({ method }: Asked) => result(method === SEND ? HASH : { status: "unknown" });
      for (const answer of [open, () => http(502), () => http(401), () => "hang" as const]) {
        const node = await connect([await serve(t, answer)], USUAL);
        assert.equal(await node.settle(SIGNED, 300), "unknown");
      }
    });

    test("a fill that has only the prices is no answer", async (t) => {
      const whole = { raw: "0x02", tx: { nonce: "0x1" } };
      const node = await scripted(t, [result({ overloaded: true, tx: {} }), result(whole)]);
      assert.deepEqual(await node.request("eth_fillTransaction", {}), whole);
    });

    test("a token is made when a node asks, and renewed when it is old or refused", async (t) => {
      const tokens: unknown[] = [];
      let refused: unknown;
      const url = await serve(t, ({ method, headers }) => {
        const token = headers["x-authorization-token"];
        if (method === "eth_chainId") return result("0x7");
        tokens.push(token);
        return token && token !== refused ? result(HASH) : unauthenticated();
      });
      const node = await connect([url], { ...USUAL, viewerKey: devKey(0) });
      assert.equal(await node.request(SEND, SIGNED), HASH);
      await sleep(1_000);
      await node.request("eth_blockNumber");
      refused = tokens[1];
      await node.request("eth_blockNumber");
      assert.deepEqual(tokens.slice(0, 4), [undefined, refused, refused, refused]);
      assert.match(`${tokens[4]}`, /^[\da-f]{130}0{25}7[\da-f]{32}$/);

      const brief = { ...USUAL, viewerKey: devKey(0), chainId: 9, tokenLifeMs: 2_000 };
      const pinned = await connect([url], brief);
      await pinned.request("eth_blockNumber");
      await sleep(1_000);
      await pinned.request("eth_blockNumber");
      const [none, first, second] = tokens.slice(5);
      assert.ok(!none && first && second && first !== second);
      assert.equal(`${second}`.slice(140, 156), "9".padStart(16, "0"));
    });

    test("a token that no node takes is a definite error, which settles no earlier attempt", async (t) => {
      const denied = { name: "NodeError", code: -32007 };
      const node = await scripted(t, [unauthenticated(), "reset", unauthenticated()]);
      await assert.rejects(node.request(SEND, SIGNED), denied);
      await assert.rejects(node.request(SEND, SIGNED), { name: "InDoubt" });
      const viewer = { viewerKey: devKey(0), chainId: 7 };
      const signing = await scripted(t, [unauthenticated(), unauthenticated()], viewer);
      await assert.rejects(signing.request("eth_blockNumber"), denied);
    });

    test("bad input is named, and nothing is sent", async (t) => {
      const node = await scripted(t, []);
      for (const signed of ["0xabc", "abcd", "0x", null]) {
        await assert.rejects(node.request(SEND, signed), { code: -32602, message: /transaction/ });
      }
      for (const criteria of [{ fromBlock: "12" }, { toBlock: "soon" }, { blockHash: HASH }]) {
        const message = RegExp(`invalid ${Object.keys(criteria)}`);
        await assert.rejects(node.request("eth_newFilter", criteria), { code: -32602, message });
      }
      await assert.rejects(connect([], USUAL), /at least one URL/);
      await assert.rejects(connect(["ws://127.0.0.1:1"], USUAL), /http or https/);
      await assert.rejects(connect(["http://me:secret@127.0.0.1:1"], USUAL), /in `headers`/);
      await assert.rejects(
        connect(["http://127.0.0.1:1"], { ...USUAL, patienceMs: -1 }),
        /patience/,
      );
    });
  });
}
