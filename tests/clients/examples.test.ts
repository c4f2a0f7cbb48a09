import assert from "node:assert/strict";
import { test } from "node:test";
import { toHex } from "viem";
import { connect } from "../../examples/typescript/kestrel.ts";
import { devKey, startDevnet } from "../devnet.ts";
import { failAll, forward, serve } from "./proxy.ts";

const net = await startDevnet();
const { address } = connect(net.url).account;

for (const [program, path] of [
  ["tsx", "examples/typescript/NAME.ts"],
  ["python", "examples/python/NAME.py"],
]) {
  const example = (name: string, ...args: string[]) =>
    net.run(program, path.replace("NAME", name), ...args);

  test(`${program}: a withdrawal pays the bank, once for each invoice`, async () => {
    const allocation = await net.allocate("10");
    const withdraw = () => example("withdraw", allocation, "bank-02", "2.5", `invoice-${program}`);
    const [, id] = /withdrawal (\w+) settled/.exec(await withdraw()) ?? assert.fail();
    assert.match(
      await net.kestrel("bank", "--as=bank-02", "statement"),
      RegExp(`settled,2.5,.*${id}`),
    );
    await assert.rejects(withdraw(), /this ID has been used/);
  });

  test(`${program}: a deposit reaches the wallet`, async () => {
    const { id } = await net.bank("bank-03", "deposit", "40", "--wallet", address);
    assert.match(await example("deposit", id, "40"), /claimed in block/);
    assert.match(
      await net.kestrel("bank", "--as=bank-03", "statement"),
      RegExp(`deposit_claimed,40,.*${id}`),
    );
  });
}

/** Each pays 100 with the examples' own functions, at a fixed price, and prints `paid`. */
const PAYERS: Record<string, (to: string) => string[]> = {
  viem: (to) => [
    "tsx",
    "--input-type=module",
    "--eval",
    `import { connect, pay } from "./examples/typescript/kestrel.ts";
     const wallet = connect();
     const call = { to: "${to}", value: 100n, gasPrice: 2_000_000_000n };
     await pay(wallet, call);
     console.log("paid");`,
  ],
  "web3.py": (to) => [
    "PYTHONPATH=examples/python",
    "python",
    "-c",
    `from kestrel import connect, pay
call = {"to": "${to}", "value": 100, "gas": 21000, "gasPrice": 2 * 10**9, "chainId": 7447}
pay(connect(), call)
print("paid")`,
  ],
};

for (const [index, [library, payer]] of Object.entries(PAYERS).entries()) {
  const pay = (url: string, to: string) =>
    net.run("env", `ETH_RPC_URL=${url}`, `PRIVATE_KEY=${devKey(index)}`, ...payer(to));

  test(`${library}: of two equal payments with one nonce, only one is reported`, async (t) => {
    // No send gets through until both are signed.
    const [sends, bothSigned] = [new Set(), [] as (() => void)[]];
    const url = await serve(t, async (asked) => {
      if (asked.method === "eth_sendRawTransaction" && sends.size < 2) {
        const released = new Promise<void>((resolve) => bothSigned.push(resolve));
        if (sends.add(asked).size === 2) bothSigned.forEach((release) => release());
        await released;
      }
      return forward(net.url, asked);
    });
    const to = toHex(0x10000 + index, { size: 20 });
    const ends = await Promise.allSettled([pay(url, to), pay(url, to)]);
    assert.deepEqual(ends.map(({ status }) => status).sort(), ["fulfilled", "rejected"]);
    assert.equal(await connect(net.url).getBalance({ address: to }), 100n);
  });

  test(`${library}: the wait outlasts a node that cannot tell, and one that is down`, async (t) => {
    let calls = 0;
    const url = await serve(t, (asked) => {
      if (asked.method !== "kestrel_getTransactionStatus" || ++calls > 8) {
        return forward(net.url, asked);
      }
      return calls > 3 ? "reset" : failAll(asked, -32002, "behind");
    });
    assert.equal(await pay(url, address), "paid");
    assert.ok(calls > 8);
  });
}

test("the audit finds nothing wrong afterwards", async () => {
  assert.match(await net.kestrel("audit"), /Legs: 4\..*No findings/s);
});
