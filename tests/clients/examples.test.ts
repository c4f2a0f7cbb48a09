import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, untilFinal } from "../../examples/typescript/kestrel.ts";
import { startDevnet } from "../devnet.ts";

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

test("viem's wait outlasts a node that cannot tell, and one that is down", async (t) => {
  const wallet = connect(net.url);
  const hash = await wallet.sendTransaction({ to: address, value: 1n });
  const block = await untilFinal(wallet, hash);
  const { fetch } = globalThis;
  let calls = 0;
  t.mock.method(globalThis, "fetch", async (...call: Parameters<typeof fetch>) => {
    const asksForReceipt = JSON.stringify(call).includes("eth_getTransactionReceipt");
    if (!asksForReceipt || ++calls > 8) return fetch(...call);
    if (calls > 3) throw new TypeError("fetch failed");
    return Response.json({ jsonrpc: "2.0", id: 1, error: { code: -32002, message: "behind" } });
  });
  assert.equal(await untilFinal(connect(net.url), hash), block);
});

test("the audit finds nothing wrong afterwards", async () => {
  assert.match(await net.kestrel("audit"), /Legs: 4\..*No findings/s);
});
