// Open bugs of a private chain.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Connection } from "kestrel-client";
import { type Hex, encodeFunctionData, parseAbi, toHex } from "viem";
import { mnemonicToAccount, privateKeyToAccount } from "viem/accounts";
import { withdrawalId } from "../../examples/typescript/kestrel.ts";
import { MISSING_ALLOCATION } from "../clients/fixtures.ts";
import { devKey, eventually, request } from "../devnet.ts";
import { type Fields, ask, kill, ready, sign, startChain, wallet, withdrawing } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

const accountKey = (addressIndex: number) =>
  toHex(mnemonicToAccount(`${"test ".repeat(11)}junk`, { addressIndex }).getHdKey().privateKey!);
const [OFFICER, BANK, ALICE, BOB] = [accountKey(0), accountKey(8), devKey(0), devKey(1)];
const [PAYOUT, REFERENCE] = [toHex(0x7021, { size: 20 }), toHex(1, { size: 32 })];
const addressOf = (key: Hex) => privateKeyToAccount(key).address;

async function startPrivate(t: TestContext, flags: Record<string, string> = {}) {
  const chain = await startChain(t, { private: "yes", ...flags });
  const token = async (key: Hex) =>
    (await new Connection(chain.url, { viewer: privateKeyToAccount(key) }).token())!;
  const access = (key: Hex, ...args: string[]) =>
    chain.run("env", `KESTREL_KEY=${key}`, process.env.KESTREL!, "access", ...args);
  const register = async (key: Hex) =>
    access(BANK, "register", addressOf(key), await access(key, "consent", addressOf(BANK)));
  const askAs = async (key: Hex, method: string, ...params: unknown[]) =>
    ask(chain.url, method, params, await token(key));
  const payAs = async (key: Hex, fields?: Fields) =>
    chain.pay(privateKeyToAccount(key), fields, await token(key));
  return { ...chain, token, access, register, askAs, payAs };
}

knownIssues("a private chain", {
  async "a stranger cannot tell another's old payment from an unknown one"(t) {
    const chain = await startPrivate(t, { retain: "30s" });
    const { hash } = await chain.payAs(ALICE);
    await sleep(110_000);
    await chain.askAs(BOB, "eth_getTransactionReceipt", REFERENCE);
    chain.unmountArchive();
    const [old, unknown] = await Promise.all(
      [hash, REFERENCE].map((it) => chain.askAs(BOB, "eth_getTransactionReceipt", it)),
    );
    need(unknown.result === null, "no receipt for an unknown hash");
    assert.ok(!old.error, `with the archive away, only the old hash gets ${old.error?.code}`);
  },

  async "a chain whose officer has no coin can go on after a restore"(t) {
    const chain = await startPrivate(t);
    const officer = addressOf(OFFICER);
    const balance = await chain.read("eth_getBalance", [officer], await chain.token(OFFICER));
    await chain.payAs(OFFICER, { gas: 21_000n, value: BigInt(balance) - 42_000n * 10n ** 9n });
    await chain.backUp();
    await chain.restore();
    await chain.reopen();
    const renewal = await chain.access(OFFICER, "renew", "--reviewed").catch((error) => error);
    if (!(renewal instanceof Error)) return;
    need(renewal.message.includes("insufficient funds"), `no other failure: ${renewal.message}`);
    const { raw } = await sign(wallet(0), { to: officer, value: 10n ** 18n });
    const { error } = await chain.askAs(ALICE, "eth_sendRawTransaction", raw);
    assert.ok(!error, `it cannot renew the rights, and a gift of coin gets: ${error?.message}`);
  },

  async "status says so while no wallet can send after a restore"(t) {
    const chain = await startPrivate(t);
    await chain.backUp();
    await chain.restore();
    await chain.reopen();
    await sleep(10_000);
    const { raw } = await sign(wallet(0));
    need((await chain.askAs(ALICE, "eth_sendRawTransaction", raw)).error, "lapsed rights");
    const { isOk, said } = await chain.command("status");
    assert.ok(!isOk || said.includes("renew"), "it passes, and does not ask to renew the rights");
  },

  async "a bank is not told that a wallet which it has released never paid"(t) {
    const chain = await startPrivate(t);
    await chain.register(ALICE);
    const { hash } = await chain.payAs(ALICE, withdrawing(await chain.allocate("5")));
    await chain.status(hash, /finalized/, await chain.token(BANK));
    await chain.access(BANK, "release", addressOf(ALICE));
    const { result } = await chain.askAs(BANK, "kestrel_getTransactionStatus", hash);
    assert.notEqual(result, null, "the final payment's status became null");
  },

  async "a wallet keeps the status of a withdrawal ID that another then settles"(t) {
    const chain = await startPrivate(t);
    const abi = parseAbi(["function pay(uint8, bytes32, bytes32[], string, uint256) payable"]);
    const paying = (allocation: Hex) => ({
      to: PAYOUT,
      data: encodeFunctionData({ abi, args: [0, REFERENCE, [allocation], "bank-02", 0n] }),
    });
    const id = withdrawalId(PAYOUT, REFERENCE);
    const statusOfId = () => chain.askAs(ALICE, "kestrel_getWithdrawalStatus", id);
    await chain.payAs(ALICE, paying(MISSING_ALLOCATION));
    need((await statusOfId()).result?.status === "refused", "a refused withdrawal");
    await chain.payAs(BOB, paying(await chain.allocate("5")));
    assert.notEqual((await statusOfId()).result, null, "the status went from refused to null");
  },

  async "a front with a slow clock does not stay ready while it refuses true tokens"(t) {
    const chain = await startPrivate(t, { fronts: "1" });
    const [front] = chain.nodes("front");
    await chain.setFault(front.name, { fault: "clock", offset_ms: -7_200_000 });
    await sleep(8000);
    const fresh = await chain.token(BOB);
    const { error } = await ask(chain.url, "eth_getBalance", [addressOf(BOB), "latest"], fresh);
    const isReady = (await fetch(`${front.ops}/ready`)).ok;
    assert.ok(!(error && isReady), `it is ready, and a new token gets: ${error?.message}`);
  },

  async "an outage of Harrowgate does not end a bank's subscription"(t) {
    const chain = await startPrivate(t, { rpcs: "2" });
    await chain.register(ALICE);
    await kill([chain.nodes("rpc")[1]]);
    const socket = new WebSocket(`${chain.wsUrl}?token=${await chain.token(BANK)}`);
    const messages: { result?: string; params?: { error?: unknown } }[] = [];
    socket.onmessage = ({ data }) => messages.push(JSON.parse(data));
    await once(socket, "open");
    const senders = [addressOf(ALICE)];
    socket.send(JSON.stringify(request("kestrel_subscribe", "transactionStatus", { senders })));
    need((await eventually("a reply", () => messages[0])).result, "a subscription");
    await chain.send(wallet(0), {}, await chain.token(ALICE));
    await kill(chain.nodes("ledger"));
    await sleep(10_000);
    chain.start(chain.nodes("ledger"));
    await ready([chain.nodes("rpc")[0]]);
    const error = messages.find((it) => it.params?.error)?.params?.error;
    assert.ok(!error, `it ended with ${JSON.stringify(error)}`);
  },
});
