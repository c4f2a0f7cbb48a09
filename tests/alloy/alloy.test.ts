// alloy, by the program in examples/rust: with its defaults, and with the recipe for each of its traps.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Hex, encodeFunctionData, multicall3Abi, parseEther, toHex } from "viem";
import { MISSING_ALLOCATION, withdrawal } from "../clients/fixtures.ts";
import { failAll, forward, serve } from "../clients/proxy.ts";
import { devKey, eventually, post, request, startDevnet } from "../devnet.ts";

const MULTICALL = "0xcA11bde05977b3631167028862bE2a173976CA11";
const net = await startDevnet();
const walletUrls = net.cluster.rpc.map((url) => `${url}/wallet`);
let wallets = 0;

/** Runs the transactions in turn from a new wallet, and gives a line for each. */
async function alloy(command: string, transactions: object[], ...urls: string[]) {
  const program = [`PRIVATE_KEY=${devKey(wallets++)}`, "target/alloy/debug/kestrel-alloy-example"];
  const list = JSON.stringify(transactions);
  return (await net.run("env", ...program, command, list, ...urls)).split("\n");
}

const payee = (number: number): Hex => toHex(0x4200 + number, { size: 20 });
const payment = (number: number) => ({ to: payee(number), value: "0x1" });
const balance = async (number: number, block = "latest") =>
  Number((await post(net.url, request("eth_getBalance", payee(number), block))).result);

test("a stock provider pays at either URL", async () => {
  for (const url of [net.url, walletUrls[0]])
    assert.deepEqual(await alloy("pay-stock", [payment(0), payment(0)], url), ["true", "true"]);
  assert.equal(await balance(0), 4);
});

test("a refusal, a failed estimate and a revert are told apart, and stop no later payment", async () => {
  for (const url of [net.url, walletUrls[0]]) {
    const withdraw = (allocation: Hex) => ({
      to: net.cluster.gateway,
      data: withdrawal(allocation),
      value: toHex(parseEther("2")),
    });
    const reverting = { to: net.cluster.gateway, data: "0xffffffff", gas: "0x186a0" };
    const bad = [withdraw(await net.allocate("1")), withdraw(MISSING_ALLOCATION), reverting];
    const eachBeforeAPayment = bad.flatMap((it) => [it, payment(1)]);
    const lines = await alloy("pay", eachBeforeAPayment, url);
    assert.match(lines.splice(2, 1)[0], /^failed: .*allocation/);
    const refused = 'Refused("allocation_insufficient")';
    assert.deepEqual(lines, [refused, "Success", "Success", "Reverted", "Success"]);
  }
  assert.equal(await balance(1), 6);
});

test("a call shows no payment that is not final", async () => {
  const getBalance = { abi: multicall3Abi, functionName: "getEthBalance" } as const;
  const data = encodeFunctionData({ ...getBalance, args: [payee(2)] });
  const read = async () => Number((await alloy("call", [{ to: MULTICALL, data }], net.url))[0]);
  const { paying } = await net.whilePaused("prover", async () => {
    const paying = alloy("pay", [payment(2)], walletUrls[0]);
    await eventually("the provisional payment", () => balance(2, "pending"));
    assert.equal(await read(), 0);
    return { paying };
  });
  assert.deepEqual([await paying, await read()], [["Success"], 1]);
});

test("equal payments through several nodes are each made once", async () => {
  const lines = await alloy("pay", Array(8).fill(payment(3)), ...walletUrls);
  assert.deepEqual([lines, await balance(3)], [Array(8).fill("Success"), 8]);
});

test("a node that at once cannot tell fails no payment beside a healthy one", async (t) => {
  const bad = await serve(t, (asked) => failAll(asked, -32002, "cannot tell"));
  const lines = await alloy("pay", Array(8).fill(payment(5)), bad, walletUrls[0]);
  assert.deepEqual([lines, await balance(5)], [Array(8).fill("Success"), 8]);
});

test("a lost reply to a send and a failed poll misreport nothing", async (t) => {
  const seen = new Set<string>();
  const url = await serve(t, async (asked) => {
    const isFirst = !seen.has(asked.method);
    seen.add(asked.method);
    if (isFirst && asked.method === "eth_getTransactionReceipt")
      return failAll(asked, -32002, "cannot tell");
    const reply = await forward(net.url, asked);
    return isFirst && asked.method === "eth_sendRawTransaction" ? "reset" : reply;
  });
  assert.deepEqual(await alloy("pay", [payment(4)], `${url}/wallet`), ["Success"]);
  assert.equal(await balance(4), 1);
});
