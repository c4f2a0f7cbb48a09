// Each real library signs `acceptBefore`, and its package gives a payment a definite end.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { NonceManager, Transaction, Wallet } from "ethers";
import { Connection, acceptBefore } from "kestrel-client";
import {
  KestrelProvider,
  kestrelWallet as ethersWallet,
  withDeadlines as signerWithDeadlines,
} from "kestrel-client/ethers";
import { kestrelTransport, kestrelWallet, withDeadlines } from "kestrel-client/viem";
import { type Hex, createWalletClient, parseTransaction, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { kestrel } from "../../examples/typescript/kestrel.ts";
import { PATIENCE_MS, devKey, eventually, startDevnet } from "../devnet.ts";
import { PAYEE } from "./fixtures.ts";

const net = await startDevnet({ wallets: "400" }, "--settle-within=4s");
const connection = new Connection(net.url);
const provider = new KestrelProvider(connection);
after(() => provider.destroy());
const NEVER_PAID = `0x${"aa".repeat(20)}` as const;
let keys = 0;
const newKey = () => devKey(keys++);

function viem(withinMs: number) {
  const [account, chain] = [privateKeyToAccount(newKey()), withDeadlines(kestrel, withinMs)];
  const transport = kestrelTransport(connection);
  return createWalletClient({ account, chain, transport }).extend(publicActions);
}

async function settle(signed: string) {
  const fate = await connection.settle(signed);
  return "reason" in fate ? `${fate.verdict} ${fate.reason}` : fate.verdict;
}

/** Each pays from a new wallet, with the gas of a plain transfer, and gives the verdict. */
const LIBRARIES: Record<string, (to: Hex, withinMs: number) => Promise<string>> = {
  async viem(to, withinMs) {
    const wallet = viem(withinMs);
    const request = await wallet.prepareTransactionRequest({ to, value: 1n, gas: 21_000n });
    return settle(await wallet.signTransaction(request));
  },
  async ethers(to, withinMs) {
    const wallet = signerWithDeadlines(new Wallet(newKey(), provider), withinMs);
    const payment = { to, value: 1n, gasLimit: 21_000, gasPrice: 2n * 10n ** 9n };
    return settle(await wallet.signTransaction(await wallet.populateTransaction(payment)));
  },
  "web3.py"(to, withinMs) {
    const settings = [`PRIVATE_KEY=${newKey()}`, "PYTHONPATH=examples/python"];
    const program = ["python", "tests/clients/web3_deadlines.py", to, `${withinMs}`];
    return net.run("env", ...settings, ...program);
  },
};

for (const [library, pay] of Object.entries(LIBRARIES)) {
  describe(library, () => {
    test("a payment that comes after its `acceptBefore` is not paid", async () => {
      assert.equal(await pay(NEVER_PAID, -PATIENCE_MS), "not paid expired");
    });

    test("while every prover is paused it hears `not paid`, and then it pays again", async () => {
      const verdict = await net.whilePaused("prover", () => pay(NEVER_PAID, PATIENCE_MS));
      assert.equal(verdict, "not paid expired");
      // A busy machine can expire any payment.
      await eventually("a payment", async () => (await pay(PAYEE, PATIENCE_MS)) === "paid");
      assert.equal(await provider.getBalance(NEVER_PAID), 0n);
    });
  });
}

test("equal payments that are prepared in one millisecond have different bytes", async (t) => {
  const payment = { to: PAYEE, value: 1n, nonce: 0, gasPrice: 2n * 10n ** 9n } as const;
  const [wallet, signer] = [viem(0), signerWithDeadlines(new Wallet(newKey(), provider), 0)];
  const python = `from unittest.mock import patch
from kestrel_client import accept_before, with_deadline
with patch("time.time", lambda: 1):
    print(with_deadline({}) == with_deadline({}), accept_before(1) == accept_before(1))`;
  assert.equal(await net.run("python", "-c", python), "False False");
  t.mock.method(Date, "now", () => 1);
  const lists = [
    async () => (await wallet.prepareTransactionRequest(payment)).accessList,
    async () => (await signer.populateTransaction(payment)).accessList,
    async () => acceptBefore(1),
  ];
  for (const list of lists) assert.notDeepEqual(await list(), await list());
});

test("viem's wallet signs the entries even if a call names another chain object", async () => {
  const wallet = kestrelWallet(privateKeyToAccount(newKey()), kestrel, net.url);
  const payment = { chain: kestrel, to: PAYEE, gasPrice: 2n * 10n ** 9n } as const;
  const request = await wallet.prepareTransactionRequest(payment);
  const signed = (await wallet.signTransaction(request)) as `0x01${string}`;
  const { accessList, gas } = parseTransaction(signed);
  assert.deepEqual([accessList?.length, gas], [2, request.gas + 6_700n]);
});

test("ethers' entries outlast a `NonceManager` and a change of provider", async () => {
  const managed = signerWithDeadlines(new NonceManager(new Wallet(newKey(), provider)));
  for (const signer of [managed, signerWithDeadlines(new Wallet(newKey())).connect(provider)]) {
    const { accessList } = await signer.sendTransaction({ to: PAYEE });
    assert.equal(accessList?.length, 2);
    const object = Transaction.from({ to: PAYEE, value: 5n, chainId: 7447n, gasLimit: 21_000n });
    assert.equal((await signer.populateTransaction(object)).value, 5n);
  }
});

test("a library's own send has the entry, and keeps one that its caller gave", async (t) => {
  const [payment, own] = [{ to: PAYEE, value: 1n } as const, acceptBefore(2 ** 47)];
  const client = kestrelWallet(privateKeyToAccount(newKey()), kestrel, net.url).extend(
    publicActions,
  );
  const signer = ethersWallet(new Wallet(newKey()), net.url);
  t.after(() => signer.provider.destroy());
  const sends = [
    (more: object) => client.sendTransaction({ ...payment, ...more }),
    async (more: object) => (await signer.sendTransaction({ ...payment, ...more })).hash as Hex,
  ];
  for (const send of sends) {
    const sent = async (more: object) => client.getTransaction({ hash: await send(more) });
    const { accessList, gas } = await sent({});
    assert.match(accessList![0].address, /^0xacce97ed0{20}/);
    assert.ok(gas >= 27_700n);
    assert.deepEqual((await sent({ accessList: own })).accessList, own);
  }
  await assert.rejects(sends[0]({ type: "legacy" }), /legacy transaction has no access list/);
  await assert.rejects(sends[1]({ type: 0 }), /legacy transaction has no access list/);
  assert.throws(() => acceptBefore(1.5), RangeError);
});
