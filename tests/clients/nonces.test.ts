// Statuses and errors that a wallet can act on without paying twice.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { NonceManager, Wallet } from "ethers";
import { eventually, request, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { BATCH, MISSING_ALLOCATION, PAYEE, withdrawal } from "./fixtures.ts";

const net = await startDevnet();
const { provider, ethers, viem, ask, status, receipt, deploy } = clientsOf(net.url);
const badLeg = { to: net.cluster.gateway, data: withdrawal(MISSING_ALLOCATION), value: 1n };
const whileNothingIsFinal = <T>(work: () => Promise<T>) => net.whilePaused("verifier", work);

test("a hash that differs from an open one in its last digit is unknown", () =>
  whileNothingIsFinal(async () => {
    const { hash } = await ethers().sendTransaction({ to: PAYEE });
    const other = hash.slice(0, -1) + (hash.endsWith("0") ? "1" : "0");
    assert.equal(await provider.send("kestrel_getTransactionStatus", [other]), null);
  }));

test("a payment that shares its nonce with a bad leg never runs after `refusing`", async (t) => {
  const socket = new WebSocket(net.wsUrl);
  t.after(() => socket.close());
  await once(socket, "open");
  socket.send(JSON.stringify(request("kestrel_subscribe", "transactionStatus", {})));
  await once(socket, "message");
  const seen = new Map<string, string[]>();
  socket.addEventListener("message", ({ data }) => {
    const { hash, status: now } = JSON.parse(data).params.result;
    seen.set(hash, [...(seen.get(hash) ?? []), now]);
  });
  const race = async (wallet: Wallet) => {
    const txs = [badLeg, { to: PAYEE }].map((tx) => ({ ...tx, nonce: 0, gasLimit: 200_000 }));
    return Promise.allSettled(txs.map((tx) => wallet.sendTransaction(tx)));
  };
  const sends = (await Promise.all(Array.from({ length: 8 }, () => race(ethers())))).flat();
  const hashes = sends.flatMap((send) => (send.status === "fulfilled" ? [send.value.hash] : []));
  assert.ok(hashes.length > 8, "some pair must both be accepted");
  for (const hash of hashes) {
    const hasEnded = () => /finalized|refused/.test(String(seen.get(hash)));
    await eventually("its outcome", hasEnded);
    assert.doesNotMatch(String(seen.get(hash)), /refusing.*finalized/);
  }
});

test("equal payments in a row pay as often as they succeed", async () => {
  const [wallet, to] = [ethers(), Wallet.createRandom().address];
  const [hashes, errors] = [[] as string[], [] as string[]];
  for (let payment = 0; payment < 10; payment++) {
    await wallet.sendTransaction({ to, value: 1n }).then(
      ({ hash }) => hashes.push(hash),
      (error) => errors.push(error.message),
    );
  }
  const receipts = await Promise.all(hashes.map(receipt));
  const successes = receipts.filter((it) => it.status === "0x1").length;
  assert.equal(Number(await ask("eth_getBalance", to, "latest")), successes);
  assert.ok(successes > 0);
  for (const error of errors) assert.match(error, /already known|replacement|already been used/);
});

test("an equal payment fails after the first is final, however often it is sent", async () => {
  const wallet = viem();
  const serializedTransaction = await wallet.signTransaction(
    await wallet.prepareTransactionRequest({ to: PAYEE, value: 1n }),
  );
  const send = () => wallet.sendRawTransaction({ serializedTransaction });
  const hash = await send();
  await receipt(hash);
  await receipt(await wallet.sendTransaction({ to: PAYEE }));
  for (let repeat = 0; repeat < 7; repeat++) {
    await assert.rejects(send(), new RegExp(`already known: ${hash}`));
    await sleep(1100);
  }
});

test("a nonce that is only pending is not called too low", () =>
  whileNothingIsFinal(async () => {
    const [wallet, tx] = [ethers(), { to: PAYEE, nonce: 0 }];
    const { hash } = await wallet.sendTransaction({ ...tx, gasPrice: 2n * 10n ** 9n });
    await eventually("its block", async () => (await status(hash)).status === "proposed");
    const dearer = wallet.sendTransaction({ ...tx, gasPrice: 4n * 10n ** 9n });
    await assert.rejects(dearer, { code: "REPLACEMENT_UNDERPRICED" });
  }));

test("after a final refusal, new transactions run in whatever order they arrive", async () => {
  const wallet = viem();
  await receipt(await wallet.sendTransaction({ ...badLeg, gas: 200_000n }));
  const hashes = [];
  for (const nonce of [1, 0, 2]) hashes.push(await wallet.sendTransaction({ to: PAYEE, nonce }));
  const statuses = (await Promise.all(hashes.map(receipt))).map((it) => it.status);
  assert.deepEqual(statuses, ["0x1", "0x1", "0x1"]);
});

test("when a nonce manager skips a nonce, the status names it at once", async () => {
  const wallet = ethers();
  const manager = new NonceManager(wallet);
  await assert.rejects(manager.sendTransaction(badLeg), { reason: /allocation_missing/ });
  const { hash } = await manager.sendTransaction({ to: PAYEE });
  const { acceptedAt, ...told } = await status(hash);
  assert.match(acceptedAt, /^0x[\da-f]+$/);
  assert.deepEqual(told, { status: "accepted", waitingFor: "nonce", nextNonce: "0x0" });
  await wallet.sendTransaction({ to: wallet.address, nonce: 0 });
  assert.equal((await receipt(hash)).status, "0x1");
});

test("a refusal names the leg of a batch, and the contract that made it", async () => {
  const [to, oneWei] = [await deploy(BATCH), await net.allocate("0.000000000000000001")];
  const hash = await viem().sendTransaction({
    to,
    data: withdrawal(oneWei),
    value: 3n,
    gas: 500_000n,
  });
  await receipt(hash);
  const { reason, leg } = await status(hash);
  assert.deepEqual([reason, leg], ["allocation_insufficient", { index: "0x1", caller: to }]);
});
