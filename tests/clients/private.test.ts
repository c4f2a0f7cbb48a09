// The real libraries, cast and an indexer on a private chain, with the tokens that the packages make.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Wallet } from "ethers";
import { Connection, type Payee, type Received } from "kestrel-client";
import { kestrelWallet as ethersWallet } from "kestrel-client/ethers";
import { kestrelWallet } from "kestrel-client/viem";
import { type Hex, encodeFunctionData, erc20Abi, parseEther, publicActions, toHex } from "viem";
import { mnemonicToAccount, privateKeyToAccount } from "viem/accounts";
import { Actions } from "viem/tempo";
import { GATEWAY, gatewayAbi, kestrel } from "../../examples/typescript/kestrel.ts";
import { devKey, eventually, post, request, startDevnet } from "../devnet.ts";
import { CAST, copyOfProject, freePort } from "./clients.ts";
import { withdrawal } from "./fixtures.ts";

const net = await startDevnet({}, "--private");
const url = `${net.url}/wallet`;
const devAccountKey = (addressIndex: number) => {
  const words = `${"test ".repeat(11)}junk`;
  return toHex(mnemonicToAccount(words, { addressIndex }).getHdKey().privateKey!);
};
const [AUDITOR, BANK] = [devAccountKey(0), devAccountKey(8)];
const addressOf = (key: Hex) => privateKeyToAccount(key).address;
const connectionOf = (key: Hex) => new Connection(url, { viewer: privateKeyToAccount(key) });
const viemOf = (key: Hex) =>
  kestrelWallet(privateKeyToAccount(key), kestrel, url).extend(publicActions);
let keys = 0;

interface Call {
  to: Hex;
  value?: bigint;
  data?: Hex;
}

/** The amount and the reference, or else the deposit, of each of its first `count` payments. */
async function hear(connection: Connection, payee: Payee, count: number) {
  const heard: Received[] = [];
  for await (const { payments, cursor } of connection.incoming(payee)) {
    if (heard.push(...payments) < count) continue;
    return { cursor, heard: heard.map((it) => `${it.amount} ${it.reference ?? it.depositId}`) };
  }
  throw new Error("a stream has no end");
}

/** Each makes the calls with its own send and wait, and then gives all that it has been paid. */
const LIBRARIES: Record<string, (key: Hex, calls: Call[], count: number) => Promise<string[]>> = {
  async viem(key, calls, count) {
    const wallet = viemOf(key);
    for (const call of calls) {
      const hash = await wallet.sendTransaction(call);
      assert.equal((await wallet.waitForTransactionReceipt({ hash })).status, "success");
    }
    return (await hear(wallet.transport.connection, { address: addressOf(key) }, count)).heard;
  },
  async ethers(key, calls, count) {
    const wallet = ethersWallet(new Wallet(key), url);
    after(() => wallet.provider.destroy());
    for (const call of calls) await (await wallet.sendTransaction(call)).wait();
    return (await hear(wallet.provider.connection, { address: addressOf(key) }, count)).heard;
  },
  async "web3.py"(key, calls, count) {
    const json = JSON.stringify(calls, (_, it) => (typeof it === "bigint" ? toHex(it) : it));
    const program = ["tests/clients/web3_private.py", url, key, json, `${count}`];
    return (await net.run("python", ...program)).split("\n");
  },
};

for (const [library, run] of Object.entries(LIBRARIES)) {
  test(`${library} pays, withdraws, claims and hears of its income`, async () => {
    const [key, friend] = [devKey(keys++), devKey(keys++)];
    const [me, amount] = [addressOf(key), parseEther("3")];
    const { id } = await net.bank("bank-01", "deposit", "3", "--wallet", me);
    const claim = encodeFunctionData({
      abi: gatewayAbi,
      functionName: "claim",
      args: [id, amount],
    });
    const tokens = encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [me, 9n] });
    const gifts = [
      { to: net.cluster.token, data: tokens },
      { to: me, value: 5n, data: toHex("Müller 7") },
    ];
    await LIBRARIES.viem(friend, gifts, 0);
    const calls: Call[] = [
      { to: addressOf(friend), value: 2n, data: toHex("thanks") },
      { to: GATEWAY, value: parseEther("1"), data: withdrawal(await net.allocate("1")) },
      { to: GATEWAY, data: claim },
    ];
    assert.deepEqual(await run(key, calls, 2), ["5 Müller 7", `${amount} ${id}`]);
    assert.deepEqual(await run(friend, [], 1), ["2 thanks"]);
    const withTokens = { address: me, tokens: [net.cluster.token] };
    assert.equal((await hear(connectionOf(key), withTokens, 3)).heard[0], "9 undefined");
    await assert.rejects(hear(connectionOf(friend), { address: me }, 1), { reason: "forbidden" });
  });
}

test("a bank follows its wallets' income from a cursor, and over a WebSocket", async (t) => {
  const [customer, payer] = [devKey(keys++), devKey(keys++)];
  const access = (key: Hex, ...args: string[]) =>
    net.run("env", `KESTREL_KEY=${key}`, process.env.KESTREL!, "access", ...args);
  const [bank, to] = [addressOf(BANK), addressOf(customer)];
  await access(BANK, "register", to, await access(customer, "consent", bank));
  const pay = (value: bigint) => LIBRARIES.viem(payer, [{ to, value, data: toHex("rent") }], 0);
  await pay(1n);
  const { heard, cursor } = await hear(connectionOf(BANK), { bank }, 1);
  assert.deepEqual(heard, ["1 rent"]);

  const socket = new WebSocket(`${net.wsUrl}?token=${await connectionOf(BANK).token()}`);
  t.after(() => socket.close());
  const pushed: { amount: Hex }[] = [];
  socket.onmessage = ({ data }) =>
    pushed.push(...(JSON.parse(data).params?.result.transfers ?? []));
  await once(socket, "open");
  socket.send(JSON.stringify(request("kestrel_subscribe", "transfers", { bank, cursor })));
  await pay(2n);
  assert.deepEqual((await hear(connectionOf(BANK), { bank, cursor }, 1)).heard, ["2 rent"]);
  assert.equal((await eventually("a push", () => pushed[0])).amount, "0x2");
});

test("a connection outlives its tokens, and one with no viewer is told that it needs one", async () => {
  const viewer = privateKeyToAccount(devKey(keys++));
  const balance = { method: "eth_getBalance", params: [viewer.address, "latest"] };
  const connection = new Connection(url, { viewer, tokenLifeMs: 4_000 });
  const first = await connection.token();
  const isRefused = async () => (await post(url, request("eth_blockNumber"), first)).error;
  for (; !(await isRefused()); await sleep(200)) assert.ok(await connection.request(balance));
  assert.ok(await connection.request(balance));
  await assert.rejects(new Connection(url).request(balance), { reason: "unauthenticated" });
});

test("a gateway's key in the bearer's header is not taken for a bad token", async () => {
  const viewer = privateKeyToAccount(devKey(keys++));
  const connection = new Connection(url, { viewer, headers: { authorization: "Bearer key" } });
  assert.ok(await connection.request({ method: "eth_getBalance", params: [viewer.address] }));
});

test("viem's own token for a zone works, and so does cast with one in its headers", async () => {
  const wallet = viemOf(devKey(keys++));
  const { token } = await Actions.zone.signAuthorizationToken(wallet, { zoneId: 0 });
  const key = devKey(keys - 1);
  const headers = `ETH_RPC_HEADERS=X-Authorization-Token: ${token}`;
  const send = ["send", addressOf(BANK), "--value=1", `--private-key=${key}`];
  assert.match(await net.run("env", headers, CAST, ...send), /status\s+1 \(success\)/);
});

test("Ponder indexes everybody's events with an auditor's tokens", async (t) => {
  const [payer, port] = [devKey(keys++), await freePort()];
  const args = [addressOf(BANK), 4n] as const;
  const data = encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args });
  await LIBRARIES.viem(payer, [{ to: net.cluster.token, data }], 0);
  const settings = { ETH_RPC_URL: net.url, TOKEN: net.cluster.token, AUDITOR };
  const env = { ...process.env, ...settings, PONDER_TELEMETRY_DISABLED: "1" };
  const flags = ["start", "--schema=test", "--hostname=127.0.0.1", `--port=${port}`];
  const ponder = spawn("ponder", flags, { cwd: copyOfProject(t, "ponder"), env, stdio: "ignore" });
  const ended = once(ponder, "exit");
  try {
    await eventually("the payer's event", async () => {
      assert.equal(ponder.exitCode, null);
      const reply = await fetch(`http://127.0.0.1:${port}/transfers`).catch(() => undefined);
      return (await reply?.text())?.includes(addressOf(payer).toLowerCase());
    });
  } finally {
    ponder.kill("SIGKILL");
    await ended;
  }
});
