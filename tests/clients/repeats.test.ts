// The guide's and the examples' own code, behind a proxy that loses replies and repeats requests.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join, resolve } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { keccak256, parseEther, slice, toHex } from "viem";
import { privateKeyToAddress } from "viem/accounts";
import { devKey, post, request, startDevnet } from "../devnet.ts";

const net = await startDevnet();
const key = devKey(0);
const payer = privateKeyToAddress(key);
const read = async (method: string, address: string) =>
  BigInt((await post(net.url, request(method, address, "pending"))).result);

const guide = readFileSync("docs/wallet-guide.md", "utf8");
for (const [, name, code] of guide.matchAll(/^```\w+ file=(\S+)\n(.*?)^```/gms)) {
  writeFileSync(join(net.dir, name), code);
}
// The guide gives this change in words.
const withEthers = readFileSync(join(net.dir, "pay.mts"), "utf8")
  .replace(
    /.*viem\/accounts.*/,
    'import { Wallet } from "ethers"; import { accountOf } from "kestrel-client/ethers";',
  )
  .replace(/privateKeyToAccount\(.*\)/, "accountOf(new Wallet(process.env.KEY!))");
writeFileSync(join(net.dir, "pay-ethers.mts"), withEthers);
mkdirSync(join(net.dir, "payments"));
symlinkSync(resolve("node_modules"), join(net.dir, "node_modules"));
await net.run("env", "-C", net.dir, `KEY=${key}`, "python", "pay.py", "--create-store");

/** Six lost replies outlast the retries that viem and web3.py make unseen. */
const PROXIES = {
  "loses a reply": { losses: 1, repeats: false },
  "loses six replies": { losses: 6, repeats: false },
  "repeats each send": { losses: 0, repeats: true },
};

for (const [fault, { losses, repeats }] of Object.entries(PROXIES)) {
  /** Runs a program behind the proxy, checks that it spent one nonce, and returns its output. */
  const run = async (...command: string[]) => {
    let [sends, heard] = [0, ""];
    const proxy = createServer(async (incoming, outgoing) => {
      const [url, body] = [net.url + incoming.url, await text(incoming)];
      const isSend = body.includes("eth_sendRawTransaction");
      if (isSend && repeats) await post(url, body);
      const reply = JSON.stringify(await post(url, body));
      // A status could tell the program that its send had arrived, before it had sent it again.
      const isLost = isSend ? sends++ < losses : !heard && body.includes("TransactionStatus");
      if (isLost) return void outgoing.writeHead(502).end();
      if (isSend) heard = reply;
      outgoing.writeHead(200, { "content-type": "application/json" }).end(reply);
    }).listen(0, "127.0.0.1");
    await once(proxy, "listening");
    const url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
    const nonce = await read("eth_getTransactionCount", payer);
    const output = await net
      .run("env", `ETH_RPC_URL=${url}`, `KEY=${key}`, `PRIVATE_KEY=${key}`, ...command)
      .finally(() => proxy.close());
    assert.match(heard, /already known/);
    assert.equal(await read("eth_getTransactionCount", payer), nonce + 1n);
    return output;
  };

  for (const name of ["pay.mts", "pay-ethers.mts", "pay.py"]) {
    const program = name.endsWith(".py") ? "python" : "tsx";
    test(`the guide's ${name} pays once behind a proxy that ${fault}`, async () => {
      const payee = slice(keccak256(toHex(name + fault)), 12);
      assert.equal(await run("env", "-C", net.dir, program, name, payee, payee, "1"), "paid");
      assert.equal(await read("eth_getBalance", payee), parseEther("1"));
    });
  }

  for (const [program, path] of [
    ["tsx", "examples/typescript/NAME.ts"],
    ["python", "examples/python/NAME.py"],
  ]) {
    test(`${program}: the examples succeed once behind a proxy that ${fault}`, async () => {
      const withdrawal = [await net.allocate("10"), "bank-02", "1", program + fault];
      assert.match(await run(program, path.replace("NAME", "withdraw"), ...withdrawal), /settled/);
      const { id } = await net.bank("bank-03", "deposit", "4", "--wallet", payer);
      assert.match(await run(program, path.replace("NAME", "deposit"), id, "4"), /claimed/);
    });
  }
}
