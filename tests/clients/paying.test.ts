// `pay` in each client package, as programs that are killed, repeated and run side by side.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Connection, Payer } from "kestrel-client";
import { type Hex, getAddress, keccak256, parseTransaction, toHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { PATIENCE_MS, eventually, request } from "../devnet.ts";
import { MISSING_ALLOCATION } from "./fixtures.ts";
import { type Asked, failure, forward, http, result, serve } from "./proxy.ts";
import { isFill, isSend, net, newKey, newWallet, type Library, withdraw } from "./payers.ts";

/** A program that has just started withholds `not paid` for as long as an attempt may be on its way. */
const brief = (payment: object) => ({ ...payment, acceptWithinMs: 3_000 });
const late = () =>
  failure(-32003, "expired: this transaction had to be accepted before…", { reason: "expired" });

test("programs in every library that pay the same list side by side make each payment once", async () => {
  const { pay, transfer, received } = await newWallet();
  const payments = ["a", "b", "../c", "Müller €", "0 a", "A"].map((id) => transfer(id));
  const lists = { viem: payments, ethers: payments.toReversed(), web3: payments };
  const runs = Object.entries(lists).map(async ([library, list]) => {
    // Rivals for a nonce can use up one call's attempts.
    const isDone = async () => (await pay(library as Library, list)).every((it) => it === "paid");
    await eventually("every payment", isDone);
  });
  await Promise.all(runs);
  assert.equal(await received(), payments.length);
});

for (const library of ["viem", "web3"] as const) {
  test(`${library}: a crash around a send loses nothing and repeats nothing`, async (t) => {
    const { start, pay, transfer, received } = await newWallet();
    /** Kills the program as it sends, and gives that send. */
    const crash = async (id: string) => {
      let send: Asked | undefined;
      const url = await serve(t, (asked) =>
        isSend(asked) ? ((send = asked), "hang") : forward(net.url, asked),
      );
      const program = start(library, [transfer(id)], url);
      await eventually("its send", () => send);
      program.kill("SIGKILL");
      await once(program, "exit");
      return send!;
    };
    await forward(net.url, await crash("sent"));
    await crash("never sent");
    assert.deepEqual(await pay(library, [transfer("sent")]), ["paid"]);
    assert.deepEqual(await pay(library, [transfer("never sent")]), ["paid"]);
    // Another payment takes this one's nonce, and its first attempt arrives after its second.
    const overtaken = await crash("late");
    assert.deepEqual(await pay(library, [transfer("rival")]), ["paid"]);
    assert.deepEqual(await pay(library, [transfer("late")]), ["paid"]);
    const { error } = await (await forward(net.url, overtaken)).json();
    assert.match(error.data.reason, /^(nonce_too_low|expired)$/);
    assert.equal(await received(), 4);
  });

  test(`${library}: a payment that is refused behind another is signed again`, async (t) => {
    // With `firstNonce`, the second program would not sign behind an open nonce.
    const { pay, transfer, received } = await newWallet("");
    const bad = withdraw("too much", await net.allocate("1"));
    let sends = 0;
    const url = await serve(t, async (asked) => {
      const reply = await forward(net.url, asked);
      // Otherwise the transfer would not be signed until the withdrawal had its answer.
      reply.headers.delete("kestrel-stale");
      sends += Number(isSend(asked) && Boolean((await reply.clone().json()).result));
      return reply;
    });
    // Until a builder has asked Harrowgate about the leg, its nonce counts as taken.
    const { first, second } = await net.whilePaused("builder", async () => {
      const first = pay(library, [bad], url);
      await eventually("the withdrawal", () => sends === 1);
      const second = pay(library, [transfer("behind")], url);
      await eventually("the transfer", () => sends === 2);
      return { first, second };
    });
    assert.deepEqual([await first, await second], [["allocation_insufficient"], ["paid"]]);
    assert.deepEqual([sends, await received()], [3, 1]);
    assert.deepEqual(await pay(library, [bad], url), ["allocation_insufficient"]);
    assert.equal(sends, 3);
  });

  test(`${library}: so is one of a payer with \`firstNonce\`, once it has made a payment`, async (t) => {
    const { pay, transfer, received, store } = await newWallet();
    const bad = withdraw("too much", await net.allocate("1"));
    let sends = 0;
    const url = await serve(t, async (asked) => {
      const reply = await forward(net.url, asked);
      reply.headers.delete("kestrel-stale");
      sends += Number(isSend(asked) && Boolean((await reply.clone().json()).result));
      return reply;
    });
    const later = [bad, transfer("behind")].map((it, at) => ({ ...it, after: `${store}-${at}` }));
    const ends = pay(library, [transfer("first"), ...later], url);
    await eventually("the first payment", received);
    await net.whilePaused("builder", async () => {
      for (const [at, { after }] of later.entries()) {
        writeFileSync(after, "");
        await eventually("its send", () => sends === at + 2);
      }
    });
    assert.deepEqual(await ends, ["paid", "allocation_insufficient", "paid"]);
    assert.deepEqual([sends, await received()], [4, 2]);
  });

  test(`${library}: a fill that an overloaded node cuts short is asked for again`, async (t) => {
    const { pay, transfer, received } = await newWallet();
    const prices = JSON.parse(readFileSync("crates/front/src/prices-alone.json", "utf8"));
    let fills = 0;
    const url = await serve(t, (asked) =>
      isFill(asked) && fills++ < 2 ? result(prices) : forward(net.url, asked),
    );
    assert.deepEqual([await pay(library, [transfer("a")], url), await received()], [["paid"], 1]);
  });

  test(`${library}: its time limit also ends a payment that is queued or being filled`, async (t) => {
    const { start, pay, transfer, received } = await newWallet();
    let [isDown, ends] = [true, ""];
    const url = await serve(t, (asked) => (isDown ? http(503) : forward(net.url, asked)));
    const hasty = ["b", "c"].map((id) => ({ ...transfer(id), timeoutMs: 300 }));
    const program = start(library, [transfer("a"), ...hasty], url);
    const exit = once(program, "close");
    program.stdout.on("data", (text) => (ends += text));
    await eventually("two ends", () => ends.split("\n").length > 2);
    isDown = false;
    await exit;
    assert.deepEqual(ends.trim().split("\n").toSorted(), ["0 paid", "1 unknown", "2 unknown"]);
    assert.deepEqual(await pay(library, hasty.slice(1), await serve(t, () => "hang")), ["unknown"]);
    assert.deepEqual([await pay(library, [transfer("b")]), await received()], [["paid"], 2]);
  });

  test(`${library}: an expired attempt is signed again only if it was not at fault, or if asked`, async (t) => {
    const { pay, transfer, received } = await newWallet();
    /** Turns the first attempt away for `reason`, and then lets it expire. Gives each one's tip. */
    const payAfter = async (reason: string, payment: object) => {
      const [attempts, script] = [new Set<Hex>(), [failure(-32003, reason, { reason }), late()]];
      const url = await serve(t, (asked) => {
        // A node's suggestion varies.
        if (isFill(asked)) asked.params[0].maxPriorityFeePerGas = toHex(2 * 10 ** 9);
        if (isFill(asked)) asked.body = JSON.stringify(request(asked.method, ...asked.params));
        if (!isSend(asked)) return forward(net.url, asked);
        attempts.add(asked.params[0]);
        return (attempts.size === 1 && script.shift()) || forward(net.url, asked);
      });
      const [end] = await pay(library, [payment], url);
      const tips = [...attempts].map((it) => parseTransaction(it).maxPriorityFeePerGas!);
      return [end, ...tips.map((tip) => tip - tips[0])];
    };
    assert.deepEqual(await payAfter("wallet_blocked", brief(transfer("a"))), [
      "wallet_blocked",
      0n,
    ]);
    assert.deepEqual(await pay(library, [transfer("a")]), ["wallet_blocked"]);
    const patient = { ...transfer("b"), renewsExpired: true };
    assert.deepEqual(await payAfter("wallet_blocked", patient), ["paid", 0n, 0n]);
    assert.deepEqual(await payAfter("price_floor", transfer("c")), ["paid", 0n, 1n]);
    assert.equal(await received(), 2);
  });

  test(`${library}: a second call does not renew an accepted attempt that has expired`, async (t) => {
    const { start, pay, transfer, received } = await newWallet();
    let first: Hex | undefined;
    const silent = await serve(t, (asked) =>
      isSend(asked) ? ((first = asked.params[0]), "hang") : forward(net.url, asked),
    );
    const program = start(library, [transfer("a")], silent);
    await eventually("its send", () => first);
    program.kill("SIGKILL");
    await once(program, "exit");
    const ended = await serve(t, (asked) =>
      isSend(asked) && asked.params[0] === first
        ? failure(-32003, "expired", { reason: "expired" })
        : forward(net.url, asked),
    );
    assert.deepEqual(await pay(library, [brief(transfer("a"))], ended), ["expired"]);
    assert.equal(await received(), 0);
  });

  test(`${library}: a call that a private chain forbids for now spends no ID`, async (t) => {
    const { pay, transfer } = await newWallet();
    const url = await serve(t, (asked) =>
      isFill(asked) ? failure(-32007, "no", { reason: "forbidden" }) : forward(net.url, asked),
    );
    assert.deepEqual(await pay(library, [transfer("a")], url), ["unknown"]);
    assert.deepEqual(await pay(library, [transfer("a")]), ["paid"]);
  });

  test(`${library}: a clock that is slow spends no ID`, async () => {
    const { pay, transfer, received } = await newWallet();
    const slow = { ...transfer("a"), acceptWithinMs: -PATIENCE_MS };
    assert.deepEqual(
      [await pay(library, [slow]), await pay(library, [slow])],
      [["unknown"], ["unknown"]],
    );
    assert.deepEqual([await pay(library, [transfer("a")]), await received()], [["paid"], 1]);
  });

  test(`${library}: an address with a wrong checksum, and data with no 0x, pay nothing`, async () => {
    const { pay, transfer } = await newWallet();
    const right = getAddress("0x1f9840a85d5af5bf1d1762f925bdaddc4201f984");
    const bad = [{ to: `${right.slice(0, -1)}5` }, { to: right.replace("F", "f") }, { data: "a9" }];
    const ends = await pay(
      library,
      bad.map((it, id) => ({ ...transfer(`${id}`), ...it })),
    );
    assert.deepEqual(ends, ["TypeError", "TypeError", "TypeError"]);
    for (const to of [right, right.toLowerCase(), `0x${right.slice(2).toUpperCase()}`]) {
      assert.deepEqual(await pay(library, [{ ...transfer("0"), to }]), ["paid"]);
    }
  });

  test(`${library}: a reused ID, a failed estimate and a missing store pay nothing`, async () => {
    const { pay, transfer, received } = await newWallet();
    assert.deepEqual(await pay(library, [transfer("a")]), ["paid"]);
    const bad = [transfer("a", 2), withdraw("b", MISSING_ALLOCATION), transfer("")];
    assert.deepEqual(await pay(library, bad.map(brief)), [
      "IdReused",
      "allocation_missing",
      "TypeError",
    ]);
    const faulty = [
      { ...transfer("c"), value: `${10n ** 30n}` },
      { ...transfer("d"), to: net.cluster.gateway },
      { ...transfer("g"), mostGas: 21_000 },
      { ...transfer("e"), to: "0x12" },
      { ...transfer("f"), reference: "two\nlines" },
    ];
    const ends = ["insufficient_funds", "reverted", "estimate_failed", "TypeError", "TypeError"];
    assert.deepEqual(await pay(library, faulty.map(brief)), ends);
    const missing = join(net.dir, "missing");
    assert.deepEqual(await pay(library, [transfer("a")], net.url, missing), ["FileNotFoundError"]);
    assert.equal(await received(), 1);
  });
}

test("two equal payments that a Python wallet has built are not both paid", async () => {
  const { key, to, received } = await newWallet();
  const ends = await net.run("python", "tests/clients/web3_building.py", net.url, key, to);
  assert.deepEqual([ends, await received()], ["paid,not paid", 100]);
});

test("forked Python workers share no socket and no lock with their parent", async (t) => {
  const { key, store, to, received } = await newWallet();
  const parents = new Set<unknown>();
  let shared = 0;
  const url = await serve(t, (asked) => {
    if (asked.method === "web3_clientVersion") parents.add(asked.socket);
    else shared += Number(parents.has(asked.socket));
    return forward(net.url, asked);
  });
  const ends = await net.run("python", "tests/clients/python_forks.py", url, key, store, to);
  assert.deepEqual([ends, await received(), shared], ["paid ".repeat(8) + "-32601", 8, 0]);
});

test("a signer or a store that hangs holds up no payment past its time limit", async () => {
  const [account, records] = [privateKeyToAccount(newKey()), new Map<string, string>()];
  let hanging = "";
  const unless = <T>(step: string, work: () => T) =>
    step === hanging ? new Promise<never>(() => {}) : Promise.resolve(work());
  const store = {
    get: (key: string) => unless("get", () => records.get(key)),
    add: (key: string, value: string) =>
      unless("add", () => records.get(key) ?? (records.set(key, value), value)),
  };
  const signTransaction = (tx: object) => unless("sign", () => account.signTransaction(tx));
  const payer = new Payer(new Connection(net.url), { ...account, signTransaction }, store);
  const to = keccak256("0x").slice(0, 42) as Hex;
  for (hanging of ["get", "sign", "add"]) {
    assert.equal((await payer.pay("a", { to }, { timeoutMs: 500 })).verdict, "unknown");
  }
  hanging = "";
  assert.equal((await payer.pay("a", { to })).verdict, "paid");
});

test("both packages have a type for each reason in the manual", () => {
  const read = (path: string) => readFileSync(path, "utf8");
  const refusals = read("docs/reasons.md").split("<!-- end -->")[0];
  const rejections = read("docs/kestrel-api.md").split("### Rejections")[1].split("###")[0];
  const cells = (refusals + rejections).match(/^\| `\w+`[^|]*/gm)!;
  const reasons = cells.flatMap((cell) => cell.match(/\w+/g)!);
  assert.ok(reasons.length > 50);
  for (const file of ["typescript/src/reasons.ts", "python/kestrel_client/reasons.py"]) {
    const source = read(`clients/${file}`);
    assert.deepEqual(
      reasons.filter((reason) => !source.includes(`"${reason}"`)),
      [],
    );
  }
});
