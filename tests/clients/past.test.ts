// Stock tools on blocks that left the node's memory long ago.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { type TestContext, test } from "node:test";
import { type Hex, erc20Abi, parseEther, toHex } from "viem";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { ANVIL, CAST, clientsOf, copyOfProject, freePort } from "./clients.ts";
import { PAYEE, forwarder } from "./fixtures.ts";

const net = await startDevnet({ rpcs: "1", "block-time": "20ms", "proof-latency": "20ms" });
const { viem, ask, receipt, deploy } = clientsOf(net.url);
const wallet = viem();
const token = { address: net.cluster.token, abi: erc20Abi } as const;

/** Makes 500 transfers of one token, to the hundred addresses from 0x1000 on. */
const SPREADER: Hex = `0x63a9059cbb60e01b5f5260016024526101f45b60648106611000016004525f5f60445f5f73${token.address.slice(2)}5af150600190038060125700`;
const [ROUNDS, EVENTS] = [60, 30_000];

const [spreader, relay] = [await deploy(SPREADER), await deploy(forwarder(PAYEE))];
const funding = { ...token, functionName: "transfer", args: [spreader, BigInt(EVENTS)] } as const;
await receipt(await wallet.writeContract(funding));
const relayed = await receipt(await wallet.sendTransaction({ to: relay, value: parseEther("2") }));
const spreads: { transactionHash: Hex; blockNumber: Hex; gasUsed: Hex }[] = [];
while (spreads.length < ROUNDS) {
  const [nonce, hashes] = [await wallet.getTransactionCount(wallet.account), [] as Hex[]];
  for (let index = 0; index < 10; index++)
    hashes.push(
      await wallet.sendTransaction({ to: spreader, nonce: nonce + index, gas: 8_000_000n }),
    );
  spreads.push(...(await Promise.all(hashes.map(receipt))));
}
await receipt(await wallet.sendTransaction({ to: PAYEE, value: 1n }));
const old = spreads[15];
// Only a chain that stands still ends this wait.
for (let back = 100; back <= 1000; back += 100) {
  const wanted = Number(old.blockNumber) + back;
  await eventually(`block ${wanted}`, async () => Number(await ask("eth_blockNumber")) >= wanted);
}

/** Starts a server until the test ends, and returns what waits for it to print something. */
async function serve(t: TestContext, cwd: string, [program, ...args]: string[], settings = {}) {
  const child = spawn(program, args, { cwd, env: { ...process.env, ...settings } });
  const ended = once(child, "exit");
  t.after(() => (child.kill("SIGKILL"), ended));
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (output += text));
  return (pattern: RegExp, from = 0) =>
    eventually(`${pattern}`, () => {
      assert.equal(child.exitCode, null, output);
      return pattern.exec(output.slice(from));
    }).catch((error) => assert.fail(`${error}\n${output}`));
}

test("cast run replays a transaction 1,000 blocks back", async () => {
  const output = await net.run(CAST, "run", old.transactionHash);
  assert.match(output, new RegExp(`successfully executed.\\s+Gas used: ${Number(old.gasUsed)}$`));
  assert.equal(output.match(/emit (Transfer|topic 0)/g)?.length, EVENTS / ROUNDS);
});

test("a fork of a block 1,000 back has its state, and traces a transaction as the node did", async (t) => {
  const before = Number(relayed.blockNumber) - 1;
  const flags = [`--fork-url=${net.url}`, `--fork-block-number=${before}`, "--port=0"];
  const sees = await serve(t, ".", [ANVIL, ...flags]);
  const [, address] = await sees(/Listening on (\S+)/);
  const fork = async (method: string, ...params: unknown[]) =>
    (await post(`http://${address}`, request(method, ...params))).result;
  assert.equal(await fork("eth_getBalance", PAYEE, "latest"), "0x0");

  const { from, to, gas, value } = await ask("eth_getTransactionByHash", relayed.transactionHash);
  const options = { tracer: "callTracer" };
  const expected = await fork("debug_traceCall", { from, to, gas, value }, "latest", options);
  assert.equal(expected.calls[0].value, toHex(parseEther("2")));
  assert.deepEqual(await ask("debug_traceTransaction", relayed.transactionHash, options), {
    ...expected,
    // geth gives the outer frame the whole limit, where anvil leaves out the intrinsic gas.
    gas,
  });
});

test("Ponder backfills 30,000 events with a handler that reads a contract", async (t) => {
  const settings = { ETH_RPC_URL: net.url, TOKEN: token.address, PONDER_TELEMETRY_DISABLED: "1" };
  const port = await freePort();
  const command = ["ponder", "start", "--schema=test", "--hostname=127.0.0.1", `--port=${port}`];
  const sees = await serve(t, copyOfProject(t, "ponder"), command, settings);
  // Ponder's pace is its own, so it gets one wait for each range that has events, and one to finish.
  // The funding and the rounds lie in at most `ROUNDS + 1` blocks, and no range splits a block.
  for (let [ranges, indexed, read] = [0, 0, 0]; indexed <= EVENTS; ranges++) {
    assert.ok(ranges <= ROUNDS, `${ranges} ranges had only ${indexed} events`);
    const range = await sees(/Indexed block range.*?event_count=([1-9]\d*)\D/, read);
    indexed += Number(range[1]);
    read += range.index + range[0].length;
  }
  const { input: output } = await sees(/Completed backfill indexing/);
  const rows: [Hex, number, number, number][] = await (
    await fetch(`http://127.0.0.1:${port}/transfers`)
  ).json();
  assert.equal(rows.length, EVENTS + 1, output);
  const roundsBy = (block: number) =>
    spreads.filter((it) => Number(it.blockNumber) <= block).length;
  for (const [, block, , balance] of rows.filter(([payer]) => payer === spreader))
    assert.equal(balance, EVENTS - (roundsBy(block) * EVENTS) / ROUNDS, `at block ${block}`);
});

test("a wallet's transfers and fees add up to its balance, with what a contract paid on", async () => {
  async function list(method: string, field: string, query: object) {
    const all = [];
    for (let cursor: string | null | undefined; cursor !== null;) {
      const page = await eventually("a page", () => ask(method, { ...query, cursor }));
      all.push(...page[field]);
      cursor = page.cursor;
    }
    return all;
  }
  for (const address of [wallet.account.address.toLowerCase(), PAYEE.toLowerCase()]) {
    let balance = BigInt(await ask("eth_getBalance", address, "0x0"));
    for (const it of await list("kestrel_getTransfers", "transfers", { address }))
      if (!it.token) balance += BigInt(it.amount) * (it.to === address ? 1n : -1n);
    const query = { sender: address };
    for (const { fee } of await list("kestrel_getTransactionsBySender", "transactions", query))
      balance -= BigInt(fee);
    assert.equal(balance, BigInt(await ask("eth_getBalance", address, "latest")));
  }
});
