// The client packages under each real library, behind a proxy that loses replies and repeats
// requests. The tests of stock clients show that the same faults do bite without the packages.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Contract, Wallet } from "ethers";
import { AlreadyAccepted, Connection, InDoubt } from "kestrel-client";
import { KestrelProvider } from "kestrel-client/ethers";
import { kestrelTransport } from "kestrel-client/viem";
import {
  type BaseError,
  type Hash,
  NonceTooLowError,
  createWalletClient,
  erc20Abi,
  publicActions,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { kestrel } from "../../examples/typescript/kestrel.ts";
import { devKey, eventually, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { PAYEE } from "./fixtures.ts";
import { failAll, forward, http, serve } from "./proxy.ts";

const net = await startDevnet({ wallets: "40" });
const { token } = net.cluster;
const direct = clientsOf(net.url);
// Stock clients take the keys below these.
let keys = 10;
const newKey = () => devKey(keys++);

/** Loses every other reply to each method, after the node has done the work. */
function losingProxy(t: TestContext) {
  const counts = new Map<string, number>();
  return serve(t, async (asked) => {
    const reply = await forward(net.url, asked);
    counts.set(asked.method, (counts.get(asked.method) ?? 0) + 1);
    return counts.get(asked.method)! % 2 ? http(502) : reply;
  });
}

const repeatingProxy = (t: TestContext) =>
  serve(t, async (asked) => {
    if (asked.method.startsWith("eth_sendRaw")) await forward(net.url, asked);
    return forward(net.url, asked);
  });

function viemAt(target: Connection | string) {
  const [account, transport] = [privateKeyToAccount(newKey()), kestrelTransport(target)];
  const client = createWalletClient({ account, chain: kestrel, transport, pollingInterval: 100 });
  return client.extend(publicActions);
}

function ethersAt(t: TestContext, target: Connection | string) {
  const provider = new KestrelProvider(target, undefined, { pollingInterval: 100 });
  t.after(() => provider.destroy());
  return { provider, wallet: new Wallet(newKey(), provider) };
}

/** A watcher says nothing of when it has started, so this pays until it has heard one payment. */
async function assertHearsEachOnce(heard: Hash[], pay: () => Promise<Hash>) {
  const sent: Hash[] = [];
  await eventually("a first event", async () => sent.push(await pay()) && heard.length > 0);
  for (let more = 0; more < 3; more++) sent.push(await pay());
  await eventually("the last event", () => heard.includes(sent.at(-1)!));
  assert.deepEqual(heard, sent.slice(sent.indexOf(heard[0])));
  return sent.length;
}

const nonceOf = async (address: string) =>
  Number(await direct.ask("eth_getTransactionCount", address, "pending"));

for (const path of ["", "/wallet"]) {
  const at = `at ${path || "the plain URL"}, though every other reply is lost`;

  test(`viem pays once and hears each event ${at}`, async (t) => {
    const wallet = viemAt((await losingProxy(t)) + path);
    const [heard, { address: from }]: [Hash[], { address: Hash }] = [[], wallet.account];
    const contract = { address: token, abi: erc20Abi };
    const onLogs = (logs: { transactionHash: Hash }[]) =>
      heard.push(...logs.map((log) => log.transactionHash));
    const stop = wallet.watchContractEvent({
      ...contract,
      eventName: "Transfer",
      args: { from },
      onLogs,
    });
    t.after(stop);
    const count = await assertHearsEachOnce(heard, async () => {
      const call = { ...contract, functionName: "transfer", args: [PAYEE, 1n] } as const;
      const hash = await wallet.writeContract(call);
      assert.equal((await wallet.waitForTransactionReceipt({ hash })).status, "success");
      return hash;
    });
    const receipt = await wallet.sendTransactionSync({ to: PAYEE, timeout: 55_000 });
    assert.equal(receipt.status, "success");
    assert.equal(await nonceOf(from), count + 1);
  });

  test(`ethers pays once and hears each event ${at}`, async (t) => {
    const { wallet } = ethersAt(t, (await losingProxy(t)) + path);
    const [contract, heard]: [Contract, Hash[]] = [new Contract(token, erc20Abi, wallet), []];
    const own = contract.filters.Transfer(wallet.address);
    await contract.on(own, (event) => heard.push(event.log.transactionHash));
    const pay = async () => (await (await contract.transfer(PAYEE, 1n)).wait()).hash;
    assert.equal(await assertHearsEachOnce(heard, pay), await nonceOf(wallet.address));
  });

  test(`web3.py pays once and hears each event ${at}`, async (t) => {
    const [url, key] = [(await losingProxy(t)) + path, newKey()];
    const settings = [`ETH_RPC_URL=${url}`, `PRIVATE_KEY=${key}`, "PYTHONPATH=examples/python"];
    const program = ["python", "tests/clients/web3_lost_replies.py", token];
    const { sent, heard } = JSON.parse(await net.run("env", ...settings, ...program));
    assert.deepEqual(heard, sent);
    assert.equal(await nonceOf(privateKeyToAccount(key).address), 3);
  });
}

test("behind a proxy that repeats a send, viem names the hash, and no next nonce", async (t) => {
  const wallet = viemAt(await repeatingProxy(t));
  for (const send of [wallet.sendTransaction, wallet.sendTransactionSync]) {
    const error: BaseError = await send({ to: PAYEE }).then(assert.fail as never, (it) => it);
    assert.equal(
      error.walk((it) => it instanceof NonceTooLowError),
      null,
    );
    assert.match(error.shortMessage, /do not pay again/);
    const { hash } = error.walk((it) => it instanceof AlreadyAccepted) as AlreadyAccepted;
    assert.equal((await wallet.transport.connection.outcome(hash)).status, "success");
  }
});

test("a send in doubt gives ethers' caller the bytes, which then pay once", async (t) => {
  const url = await serve(t, async (asked) => {
    const reply = await forward(net.url, asked);
    return asked.method === "eth_sendRawTransaction" ? http(403) : reply;
  });
  const { wallet } = ethersAt(t, url);
  const doubt = await wallet.sendTransaction({ to: PAYEE }).catch((error) => error);
  assert.ok(doubt instanceof InDoubt);
  const { provider } = ethersAt(t, net.url);
  assert.equal(await provider.connection.deliver(doubt.signed), doubt.hash);
  assert.equal((await provider.waitForTransaction(doubt.hash, 2))?.status, 1);
  assert.equal(await nonceOf(wallet.address), 1);
});

test("ethers pays though no node can tell the head, and names a rejection as usual", async (t) => {
  const url = await serve(t, (asked) =>
    asked.method === "eth_blockNumber" ? failAll(asked, -32002, "behind") : forward(net.url, asked),
  );
  const { wallet } = ethersAt(t, url);
  const { hash } = await wallet.sendTransaction({ to: PAYEE });
  assert.equal((await direct.receipt(hash)).status, "0x1");
  const again = wallet.sendTransaction({ to: PAYEE, value: 1n, nonce: 0 });
  await assert.rejects(again, { code: "NONCE_EXPIRED" });
});

test("two equal payments in a row with ethers are both made", async (t) => {
  const { wallet } = ethersAt(t, net.url);
  const payment = { to: PAYEE, value: 1n, gasLimit: 21_000, gasPrice: 2_000_000_000n };
  const sent = [await wallet.sendTransaction(payment), await wallet.sendTransaction(payment)];
  assert.deepEqual(
    sent.map(({ nonce }) => nonce),
    [0, 1],
  );
});

test("stock viem advises the next nonce for a payment that is made", async (t) => {
  const wallet = clientsOf(await repeatingProxy(t)).viem();
  await assert.rejects(wallet.sendTransaction({ to: PAYEE }), /Try increasing the nonce/);
});

/** Stock clients behind a proxy that loses the first reply to `method`, and the lost results. */
async function losingOne(t: TestContext, method: string) {
  const lost: Hash[][] = [];
  const url = await serve(t, async (asked) => {
    const reply = await forward(net.url, asked);
    if (asked.method !== method || lost.length > 0) return reply;
    lost.push((await reply.json()).result);
    return http(502);
  });
  return { ...clientsOf(url), lost };
}

test("stock ethers throws for a payment that is made", async (t) => {
  const { ethers } = await losingOne(t, "eth_sendRawTransaction");
  await assert.rejects(ethers().sendTransaction({ to: PAYEE, value: 1n }), /502/);
});

test("a node's own filter skips what a lost reply held, and nothing else", async (t) => {
  const { viem, receipt, lost } = await losingOne(t, "eth_getFilterChanges");
  const wallet = viem();
  const filter = await wallet.createBlockFilter();
  const [paidIn, heard]: Hash[][] = [[], []];
  for (let poll = 0; poll < 2; poll++) {
    paidIn.push((await receipt(await wallet.sendTransaction({ to: PAYEE }))).blockHash);
    heard.push(...(await wallet.getFilterChanges({ filter })));
  }
  assert.ok(lost[0].includes(paidIn[0]) && heard.includes(paidIn[1]));
  const all = [...lost[0], ...heard];
  const blocks = await Promise.all(all.map((blockHash) => wallet.getBlock({ blockHash })));
  const parents = blocks.map((block) => block.parentHash);
  assert.deepEqual(parents.slice(1), all.slice(0, -1));
});
