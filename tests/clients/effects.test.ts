// With the gas that a stock client picks by itself, a transaction does what it does with ample gas.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Wallet } from "ethers";
import { type Hex, concat, getAddress, getContractAddress, pad, parseEther, toHex } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { PAYEE, PAYROLL, forwarder, initcode } from "./fixtures.ts";

/** Pays the amount in its second word to the address in its first, and ignores a failure. */
const PAYER: Hex = "0x5f5f5f5f6020355f355af100";
/** Counts to 1,000 while it has over 30,000 gas, and stores how far it got in slot 0. */
const COUNTER: Hex = "0x5f5b600101806103e8116175305a11166001575f5500";
/** A payroll that is so long that its deployment is deferred. */
const LARGE_PAYROLL: Hex = `${PAYROLL}${"00".repeat(24_000)}`;

const net = await startDevnet({ "block-time": "1s" });
const { provider, viem, ask, receipt } = clientsOf(net.url);
const slot = async (address: Hex, key: number) =>
  Number(await ask("eth_getStorageAt", address, toHex(key), "latest"));

type Tx = { to?: Hex; data?: Hex };
/** Each sends the transactions without waiting for a receipt, and returns the last hash. */
const senders: Record<string, (key: Hex, ...txs: Tx[]) => Promise<string>> = {
  async viem(key, ...txs) {
    let hash = "";
    const account = privateKeyToAccount(key);
    for (const tx of txs) hash = await anyViem.sendTransaction({ ...tx, account });
    return hash;
  },
  async ethers(key, ...txs) {
    let hash = "";
    for (const tx of txs) {
      ({ hash } = await new Wallet(key, provider).sendTransaction(tx));
      await sleep(300); // ethers reuses a nonce for 250 ms.
    }
    return hash;
  },
  "web3.py": (key, ...txs) => {
    const program = ["python", "tests/clients/web3_send.py"];
    const settings = [`PRIVATE_KEY=${key}`, "PYTHONPATH=examples/python"];
    return net.run("env", ...settings, ...program, ...txs.map((tx) => JSON.stringify(tx)));
  },
};
const anyViem = viem();

/** A new wallet with 0.01 coin, which is less than the chain's gas limit costs. */
async function smallWallet() {
  const [key, sponsor] = [generatePrivateKey(), viem()];
  const account = privateKeyToAccount(key);
  const { address } = account;
  await receipt(await sponsor.sendTransaction({ to: address, value: parseEther("0.01") }));
  const created = (nonce: bigint) => getContractAddress({ from: address, nonce });
  return { key, account, sponsor, created };
}

describe("on its defaults", { concurrency: true }, () => {
  for (const [name, send] of Object.entries(senders)) {
    test(`${name} deploys a large contract and at once calls it`, async () => {
      const { key, created } = await smallWallet();
      await receipt(await send(key, { data: initcode(LARGE_PAYROLL) }, { to: created(0n) }));
      assert.equal(await slot(created(0n), 29), 1);
    });

    test(`${name} gives gas to an inner call whose failure is caught, and to a loop`, async () => {
      const { key, created } = await smallWallet();
      const codes = [PAYROLL, forwarder(created(0n)), COUNTER];
      await receipt(await send(key, ...codes.map((code) => ({ data: initcode(code) }))));
      await receipt(await send(key, { to: created(1n) }, { to: created(2n) }));
      assert.deepEqual([await slot(created(0n), 29), await slot(created(2n), 0)], [1, 1000]);
    });

    test(`${name} pays from a delegated wallet's own balance`, async () => {
      const { key, account, sponsor } = await smallWallet();
      const deployed = await receipt(await sponsor.sendTransaction({ data: initcode(PAYER) }));
      const contractAddress = getAddress(deployed.contractAddress);
      const authorizationList = [await sponsor.signAuthorization({ account, contractAddress })];
      await receipt(await sponsor.sendTransaction({ to: PAYEE, authorizationList }));

      const [payee, amount] = [privateKeyToAccount(generatePrivateKey()), parseEther("0.005")];
      const data = concat([pad(payee.address), pad(toHex(amount))]);
      await receipt(await send(key, { to: account.address, data }));
      assert.equal(await sponsor.getBalance(payee), amount);
    });
  }
});
