import assert from "node:assert/strict";
import { test } from "node:test";
import { concat, encodeRlp, keccak256, toBeArray, Transaction } from "ethers";
import { createPublicClient, http, parseTransaction } from "viem";
import { eventually, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { MISSING_ALLOCATION, PAYEE, withdrawal } from "./fixtures.ts";

const net = await startDevnet();
const { provider, ethers, viem, ask, status, receipt } = clientsOf(net.url);

test("ethers delegates an account, and revokes the delegation", async () => {
  const [sponsor, owner] = [ethers(), ethers()];
  const codeAfter = async (address: string, nonce: number) => {
    const authorizationList = [await owner.authorize({ address, nonce })];
    await receipt((await sponsor.sendTransaction({ to: PAYEE, nonce, authorizationList })).hash);
    return ask("eth_getCode", owner.address, "latest");
  };
  assert.equal(await codeAfter(PAYEE, 0), `0xef0100${PAYEE.slice(2).toLowerCase()}`);
  assert.equal(await codeAfter(`0x${"0".repeat(40)}`, 1), "0x");
});

test("an authorization that ethers could not read back is not accepted", async () => {
  const wallet = ethers();
  const [chainId, price, gas, one] = [7447, 2e9, 100_000, 1].map((it) => toBeArray(it));
  const authorization = [chainId, PAYEE, "0x", toBeArray(64), one, one];
  const fields = [chainId, "0x", price, price, gas, PAYEE, "0x", "0x", [], [authorization]];
  const { yParity, r, s } = wallet.signingKey.sign(keccak256(concat(["0x04", encodeRlp(fields)])));
  const raw = concat([
    "0x04",
    encodeRlp([...fields, ...[yParity, r, s].map((it) => toBeArray(BigInt(it)))]),
  ]);
  await assert.rejects(provider.send("eth_sendRawTransaction", [raw]), /yParity .* is 64/);
});

test("a fee cap from one node goes with a tip that another suggests later", async () => {
  const [wallet, other] = [viem(), createPublicClient({ transport: http(net.cluster.rpc[1]) })];
  for (let round = 0; round < 3; round++) {
    const maxFeePerGas = await wallet.getGasPrice();
    await receipt(await wallet.sendTransaction({ to: PAYEE }));
    const maxPriorityFeePerGas = await other.estimateMaxPriorityFeePerGas();
    const hash = await wallet.sendTransaction({ to: PAYEE, maxFeePerGas, maxPriorityFeePerGas });
    assert.equal((await receipt(hash)).status, "0x1");
  }
});

test("signing again at once on `refusing` gives a new hash", async () => {
  const [wallet, hashes] = [viem(), new Set<string>()];
  const tx = { to: net.cluster.gateway, data: withdrawal(MISSING_ALLOCATION), value: 1n };
  for (let attempt = 0; attempt < 10; attempt++) {
    const hash = await wallet.sendTransaction({ ...tx, gas: 200_000n, nonce: 0 });
    await eventually("its refusal", async () => (await status(hash)).reason);
    hashes.add(hash);
  }
  assert.equal(hashes.size, 10);
});

test("both libraries read a filled transaction of each type, and it is paid once signed", async () => {
  const wallet = ethers();
  for (const type of ["0x0", "0x1", "0x2"]) {
    const request = { from: wallet.address, to: PAYEE, type };
    const { raw } = await provider.send("eth_fillTransaction", [request]);
    const tx = Transaction.from(raw);
    assert.deepEqual([parseTransaction(raw).chainId, tx.chainId], [7447, 7447n]);
    tx.signature = wallet.signingKey.sign(tx.unsignedHash);
    const hash = await provider.send("eth_sendRawTransaction", [tx.serialized]);
    assert.equal((await receipt(hash)).status, "0x1");
  }
});
