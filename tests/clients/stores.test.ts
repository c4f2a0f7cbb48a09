// A `Payer` whose store is empty, old, a copy, or another wallet's or chain's.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { test } from "node:test";
import { Connection } from "kestrel-client";
import { FolderStore } from "kestrel-client/folder";
import { keccak256, toHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { PATIENCE_MS, eventually, post, request, startDevnet } from "../devnet.ts";
import { type Asked, forward, serve } from "./proxy.ts";
import {
  PROGRAMS,
  isSend,
  net,
  newFolder,
  newKey,
  newWallet,
  payerOf,
  withdraw,
} from "./payers.ts";

const otherChain = await startDevnet({ rpcs: "1" });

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
    await connection.settle(made);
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
    assert.deepEqual([...ends, await received()], ["unknown", 1]);
  });
}
