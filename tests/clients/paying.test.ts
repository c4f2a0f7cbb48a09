// `pay` in each client package, as programs that are killed, repeated and run side by side.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { type Hex, parseEther, toHex } from "viem";
import { devKey, eventually, post, request, startDevnet } from "../devnet.ts";
import { MISSING_ALLOCATION, withdrawal } from "./fixtures.ts";
import { type Asked, forward, serve } from "./proxy.ts";

const net = await startDevnet();
const PROGRAMS = {
  viem: ["node", "--import", "tsx", "tests/clients/payer.ts", "viem"],
  ethers: ["node", "--import", "tsx", "tests/clients/payer.ts", "ethers"],
  web3: ["python", "tests/clients/python_payer.py"],
};
type Library = keyof typeof PROGRAMS;
let wallets = 0;

/** A new wallet, with a store and a payee of its own. */
function newWallet() {
  const [key, to] = [devKey(wallets), toHex(0x7700 + wallets++, { size: 20 })];
  const store = mkdtempSync(join(net.dir, "payments-"));
  const start = (library: Library, payments: object[], url = net.url, folder = store) => {
    const [program, ...args] = PROGRAMS[library];
    const all = [...args, url, key, folder, JSON.stringify(payments)];
    return spawn(program, all, { stdio: ["ignore", "pipe", "inherit"] });
  };
  const pay = async (...args: Parameters<typeof start>): Promise<string[]> =>
    JSON.parse(await text(start(...args).stdout));
  const transfer = (id: string, value = 1) => ({ id, to, value: String(value) });
  const received = async () => Number((await post(net.url, request("eth_getBalance", to))).result);
  return { start, pay, transfer, received };
}

const withdraw = (id: string, allocation: Hex) => {
  const [to, value] = [net.cluster.gateway, String(parseEther("2"))];
  return { id, to, value, data: withdrawal(allocation) };
};
const isSend = (asked: Asked) => asked.method === "eth_sendRawTransaction";

test("programs in every library that pay the same list side by side make each payment once", async () => {
  const { pay, transfer, received } = newWallet();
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
    const { start, pay, transfer, received } = newWallet();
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
    const late = await crash("late");
    assert.deepEqual(await pay(library, [transfer("rival")]), ["paid"]);
    assert.deepEqual(await pay(library, [transfer("late")]), ["paid"]);
    const { error } = await (await forward(net.url, late)).json();
    assert.match(error.data.reason, /^(nonce_too_low|expired)$/);
    assert.equal(await received(), 4);
  });

  test(`${library}: a payment that is refused behind another is signed again`, async (t) => {
    const { start, pay, transfer, received } = newWallet();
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
      const first = text(start(library, [bad], url).stdout);
      await eventually("the withdrawal", () => sends === 1);
      const second = pay(library, [transfer("behind")], url);
      await eventually("the transfer", () => sends === 2);
      return { first, second };
    });
    assert.deepEqual(
      [JSON.parse(await first), await second],
      [["allocation_insufficient"], ["paid"]],
    );
    assert.deepEqual([sends, await received()], [3, 1]);
    assert.deepEqual(await pay(library, [bad], url), ["allocation_insufficient"]);
    assert.equal(sends, 3);
  });

  test(`${library}: a reused ID, a failed estimate and a missing store pay nothing`, async () => {
    const { pay, transfer, received } = newWallet();
    assert.deepEqual(await pay(library, [transfer("a")]), ["paid"]);
    const bad = [transfer("a", 2), withdraw("b", MISSING_ALLOCATION), transfer("")];
    assert.deepEqual(await pay(library, bad), ["IdReused", "NodeError", "TypeError"]);
    const missing = join(net.dir, "missing");
    assert.deepEqual(await pay(library, [transfer("a")], net.url, missing), ["FileNotFoundError"]);
    assert.equal(await received(), 1);
  });
}
