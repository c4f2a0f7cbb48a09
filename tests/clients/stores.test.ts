// A `Payer` whose store is empty, old, a copy, or another wallet's or chain's.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import {
  cpSync,
  existsSync,
  mkdirSync,
  readFileSync,
  readdirSync,
  renameSync,
  rmSync,
} from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Connection } from "kestrel-client";
import { FolderStore } from "kestrel-client/folder";
import { keccak256, parseTransaction, toHex, zeroHash } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { PATIENCE_MS, eventually, post, request, startDevnet } from "../devnet.ts";
import { type Asked, failure, forward, result, serve } from "./proxy.ts";
import {
  PROGRAMS,
  isFill,
  isSend,
  net,
  newFolder,
  newKey,
  newWallet,
  payerOf,
  withdraw,
} from "./payers.ts";

const otherChain = await startDevnet({ rpcs: "1", wallets: "40" });
const fileOf = (folder: string, key: string) =>
  join(folder, createHash("sha256").update(key).digest("hex"));

for (const library of ["viem", "web3"] as const) {
  test(`${library}: an empty folder, another wallet's store and another chain's pay nothing`, async () => {
    const { pay, transfer, received, key, store } = await newWallet();
    assert.deepEqual(await pay(library, [transfer("a")]), ["paid"]);
    const others = await newWallet();
    assert.deepEqual(await others.pay(library, [others.transfer("b")]), ["paid"]);
    const wrong = [
      [net.url, newFolder()],
      [net.url, others.store],
      [otherChain.url, store],
    ];
    for (const [url, folder] of wrong) {
      assert.deepEqual(await pay(library, [transfer("a")], url, folder), ["WrongStore"]);
    }
    await assert.rejects(payerOf(key, store).createStore(), { name: "WrongStore" });
    assert.equal(await received(), 1);
  });

  test(`${library}: a volume that goes during a payment leaves no store in its mount point`, async (t) => {
    const { pay, transfer, received, store } = await newWallet();
    assert.deepEqual(await pay(library, [transfer("a")]), ["paid"]);
    const url = await serve(t, (asked) => {
      if (isSend(asked) && !existsSync(`${store}-volume`)) {
        renameSync(store, `${store}-volume`);
        mkdirSync(store);
      }
      return forward(net.url, asked);
    });
    assert.deepEqual(await pay(library, [transfer("b")], url), ["WrongStore"]);
    assert.deepEqual(await pay(library, [transfer("a")]), ["WrongStore"]);
    assert.deepEqual(await pay(library, [transfer("b")], net.url, `${store}-volume`), ["paid"]);
    assert.equal(await received(), 2);
  });

  test(`${library}: a copy that has a payment's nonce and not its attempt pays nothing`, async () => {
    const { pay, transfer, received, store } = await newWallet();
    assert.deepEqual(await pay(library, [transfer("a")]), ["paid"]);
    for (const path of readdirSync(store).map((name) => join(store, name))) {
      if (readFileSync(path, "utf8").includes("terms")) rmSync(path);
    }
    assert.deepEqual(
      [await pay(library, [transfer("a")]), await received()],
      [["StoreIsBehind"], 1],
    );
  });

  test(`${library}: a copy of a folder that lacks an early payment's files pays nothing`, async () => {
    const { pay, transfer, received, store } = await newWallet();
    for (const id of ["a", "b", "c"])
      assert.deepEqual(await pay(library, [transfer(id)]), ["paid"]);
    const [whole, part] = [`${store}-whole`, `${store}-part`];
    for (const copy of [whole, part])
      cpSync(store, copy, { recursive: true, preserveTimestamps: true });
    for (const name of ["0 a", "1 a"]) rmSync(fileOf(part, name));
    assert.deepEqual(await pay(library, [transfer("a")], net.url, part), ["StoreIsBehind"]);
    const ends = await pay(library, [transfer("a"), transfer("d")], net.url, whole);
    assert.deepEqual([...ends, await received()], ["paid", "paid", 4]);
  });

  test(`${library}: a payment that a recovery has undone does not vouch for its nonce in a copy`, async () => {
    const { pay, transfer, received, store, key } = await newWallet();
    for (const id of ["a", "b"]) assert.deepEqual(await pay(library, [transfer(id)]), ["paid"]);
    const copy = `${store}-copy`;
    cpSync(store, copy, { recursive: true });
    const firstNonce = `nonce ${privateKeyToAccount(key).address.toLowerCase()} 0 0`;
    for (const name of ["0 a", "1 a", firstNonce]) rmSync(fileOf(copy, name));
    const [records, undone] = [new FolderStore(copy), { hash: zeroHash, recovery: 7 }];
    await records.add(firstNonce, JSON.stringify([zeroHash, "0 undone"]));
    await records.add("0 undone", JSON.stringify(undone));
    await records.add("1 undone", JSON.stringify({ ...undone, blockNumber: "1" }));
    const ends = await pay(library, [transfer("a")], net.url, copy);
    assert.deepEqual([...ends, await received()], ["StoreIsBehind", 2]);
  });

  test(`${library}: a copy that lacks a payment's first attempts does not start it anew`, async () => {
    const { pay, transfer, received, store, key, to } = await newWallet();
    const [account, records] = [privateKeyToAccount(key), new FolderStore(store)];
    const terms = { from: account.address.toLowerCase(), to, value: "0x1", data: "0x" };
    const payment = { chainId: 7447, to, value: 1n, gas: 30_000n, gasPrice: 2n * 10n ** 9n };
    const signed = await account.signTransaction({ ...payment, nonce: 0 });
    await records.add("1 unsent", JSON.stringify({ terms, signed }));
    assert.deepEqual(await pay(library, [transfer("unsent")]), ["StoreIsBehind"]);

    await records.add("2 made", JSON.stringify({ terms, signed }));
    await records.add(`nonce ${terms.from} 0 0`, JSON.stringify([keccak256(signed), "2 made"]));
    await new Connection(net.url).settle(signed, { isUnique: true });
    const ends = await pay(library, [transfer("made")]);
    assert.deepEqual([...ends, await received()], ["StoreIsBehind", 1]);
  });

  test(`${library}: after a recovery, a saved \`paid\` stands only if its payment does`, async (t) => {
    const { pay, transfer, received } = await newWallet();
    assert.deepEqual(await pay(library, [transfer("a")]), ["paid"]);
    const recovered = (answerToSend?: () => Response) =>
      serve(t, (asked) => {
        if (asked.method === "kestrel_getRecovery") return result("0x1");
        return isSend(asked) && answerToSend ? answerToSend() : forward(net.url, asked);
      });
    assert.deepEqual(await pay(library, [transfer("a")], await recovered()), ["paid"]);
    const taken = () => failure(-32003, "nonce too low", { reason: "nonce_too_low" });
    const ends = await pay(library, [transfer("a")], await recovered(taken));
    assert.deepEqual([...ends, await received()], ["nonce_too_low", 1]);
  });

  test(`${library}: a store opens while block 0 is out of reach, and at a node that has only that`, async (t) => {
    const { pay, transfer } = await newWallet();
    const noArchive = await serve(t, (asked) =>
      asked.params[0] === "0x0" ? failure(-32002, "the archive is away") : forward(net.url, asked),
    );
    assert.deepEqual(await pay(library, [transfer("a")], noArchive), ["paid"]);
    const earlier = await serve(t, (asked) =>
      asked.method === "kestrel_checkHead" ? result({ stale: false }) : forward(net.url, asked),
    );
    assert.deepEqual(await pay(library, [transfer("b")], earlier), ["paid"]);
  });

  test(`${library}: a store that names no chain opens, and pays nothing again`, async () => {
    const key = newKey();
    const [account, folder, to] = [
      privateKeyToAccount(key),
      newFolder(),
      toHex(0x8800, { size: 20 }),
    ];
    const terms = { from: account.address.toLowerCase(), to, value: "0x0", data: "0x" };
    // These are the records of commit 709bc6a5's packages. Python's have spaces.
    const save = (name: string, record: object) => {
      const json = JSON.stringify({ terms, ...record });
      return new FolderStore(folder).add(
        name,
        library === "web3" ? json.replaceAll(":", ": ") : json,
      );
    };
    const sign = (nonce: number) =>
      account.signTransaction({ chainId: 7447, to, nonce, gas: 30_000n, gasPrice: 2n * 10n ** 9n });
    const [connection, made, sent] = [new Connection(net.url), await sign(0), await sign(1)];
    await connection.settle(made, { isUnique: true });
    await connection.deliver(sent);
    await save("0 made", { signed: made });
    await save("1 made", { hash: keccak256(made), blockNumber: "1" });
    await save("0 sent", { signed: sent });
    await save("0 unsent", { signed: await sign(2) });
    await save("0 failed", { signed: await sign(9) });
    await save("1 failed", {
      hash: keccak256(await sign(9)),
      verdict: "not paid",
      reason: "expired",
    });
    const pay = async (id: string, url = net.url) => {
      const [program, ...args] = PROGRAMS[library];
      const payments = JSON.stringify([{ id, to, value: "0" }]);
      return net.run("env", "FIRST_NONCE=3", program, ...args, url, key, folder, payments);
    };
    assert.equal(await pay("made", otherChain.url), "0 WrongStore");
    for (const id of ["made", "sent", "unsent", "new"]) assert.equal(await pay(id), "0 paid");
    assert.equal(await pay("failed"), "0 expired");
    // What another chain has said is no verdict here, even once the store is named.
    await save("0 theirs", { hash: zeroHash, blockNumber: "1" });
    assert.equal(await pay("tried", otherChain.url), "0 paid");
    await payerOf(key, folder).createStore();
    for (const id of ["theirs", "tried"]) assert.equal(await pay(id), "0 WrongStore");
    const count = request("eth_getTransactionCount", account.address, "pending");
    assert.equal((await post(net.url, count)).result, "0x4");
  });

  test(`${library}: an old copy of the store pays nothing, and fails nothing`, async () => {
    const { pay, transfer, received, store } = await newWallet();
    const later = [transfer("b"), withdraw("c", await net.allocate("2"))];
    assert.deepEqual(await pay(library, [transfer("a")]), ["paid"]);
    cpSync(store, `${store}-old`, { recursive: true });
    assert.deepEqual(await pay(library, later), ["paid", "paid"]);
    const ends = await pay(library, [transfer("a"), ...later], net.url, `${store}-old`);
    assert.deepEqual([...ends, await received()], ["paid", "StoreIsBehind", "StoreIsBehind", 2]);
  });

  test(`${library}: a copy of the store pays nothing again whose nonce an unseen attempt takes`, async (t) => {
    const { start, pay, transfer, received, store } = await newWallet();
    cpSync(store, `${store}-copy`, { recursive: true });
    let unseen: Asked | undefined;
    const silent = await serve(t, (asked) =>
      isSend(asked) ? ((unseen = asked), "hang") : forward(net.url, asked),
    );
    const old = start(library, [{ ...transfer("a"), acceptWithinMs: PATIENCE_MS }], silent);
    await eventually("its send", () => unseen);
    old.kill("SIGKILL");
    const overtaking = await serve(t, async (asked) => {
      if (isSend(asked))
        await eventually("the payment", () => forward(net.url, unseen!).then(received));
      return forward(net.url, asked);
    });
    const ends = await pay(library, [transfer("a")], overtaking, `${store}-copy`);
    assert.deepEqual([...ends, await received()], ["StoreIsBehind", 1]);
  });

  test(`${library}: a new payer says \`not paid\` only once no unseen attempt can pay`, async (t) => {
    const { start, pay, transfer, received, store } = await newWallet();
    const tooMuch = { ...transfer("too much"), value: `${10n ** 30n}`, acceptWithinMs: 2_000 };
    assert.deepEqual(await pay(library, [tooMuch]), ["insufficient_funds"]);

    cpSync(store, `${store}-copy`, { recursive: true });
    const payment = { ...transfer("a"), acceptWithinMs: PATIENCE_MS };
    let [unseen, fills]: [Asked?, number?] = [];
    const silent = await serve(t, (asked) =>
      isSend(asked) ? ((unseen = asked), "hang") : forward(net.url, asked),
    );
    const old = start(library, [payment], silent);
    await eventually("its send", () => unseen);
    old.kill("SIGKILL");
    // The copy's estimate fails, and the old send arrives only after it has looked twice more.
    const reverting = await serve(t, async (asked) => {
      if (isFill(asked) && !asked.params[0].gas) return failure(3, "execution reverted");
      if (isFill(asked) && (fills = (fills ?? 0) + 1) === 3) await forward(net.url, unseen!);
      return forward(net.url, asked);
    });
    assert.deepEqual(await pay(library, [payment], reverting, `${store}-copy`), ["StoreIsBehind"]);
    await eventually("the payment", received);
  });

  test(`${library}: a copy of the store waits out an unseen attempt behind a refused nonce`, async (t) => {
    const { start, pay, transfer, received, store } = await newWallet();
    cpSync(store, `${store}-copy`, { recursive: true });
    const bad = withdraw("too much", await net.allocate("1"));
    const rent = { ...transfer("rent"), acceptWithinMs: 20_000 };
    let [isAccepted, unseen]: [boolean, Asked?] = [false];
    const url = await serve(t, async (asked) => {
      if (isSend(asked) && parseTransaction(asked.params[0]).nonce)
        return ((unseen = asked), "hang");
      const reply = await forward(net.url, asked);
      // Otherwise the rent would not be signed until the withdrawal had its answer.
      reply.headers.delete("kestrel-stale");
      isAccepted ||= isSend(asked) && Boolean((await reply.clone().json()).result);
      return reply;
    });
    const { first } = await net.whilePaused("builder", async () => {
      // With `firstNonce`, a program that has just started would not sign behind an open nonce.
      const first = pay(library, [bad], url, store, "");
      await eventually("the withdrawal", () => isAccepted);
      const old = start(library, [rent], url, store, "");
      await eventually("the rent", () => unseen);
      old.kill("SIGKILL");
      return { first };
    });
    assert.deepEqual(await first, ["allocation_insufficient"]);

    // No one of these calls lasts as long as the wait.
    const payAtCopy = (payment: object) => pay(library, [payment], net.url, `${store}-copy`);
    const isPaid = async () => (await payAtCopy({ ...rent, timeoutMs: 10_000 }))[0] === "paid";
    await eventually("the copy's payment", isPaid);
    await forward(net.url, unseen!);
    assert.deepEqual([await payAtCopy(transfer("next")), await received()], [["paid"], 2]);
  });
}
