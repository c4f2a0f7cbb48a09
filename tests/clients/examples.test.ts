import assert from "node:assert/strict";
import { test } from "node:test";
import { connect } from "../../examples/typescript/kestrel.ts";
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

test("the audit finds nothing wrong afterwards", async () => {
  assert.match(await net.kestrel("audit"), /Legs: 4\..*No findings/s);
});
