// A devnet, and wallets that pay on it through programs in each library.

import { spawn } from "node:child_process";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { Connection, Payer } from "kestrel-client";
import { FolderStore } from "kestrel-client/folder";
import { type Hex, parseEther, toHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { devKey, post, request, startDevnet } from "../devnet.ts";
import { withdrawal } from "./fixtures.ts";
import { type Asked } from "./proxy.ts";

export const net = await startDevnet({ wallets: "40" });
export const PROGRAMS = {
  viem: ["node", "--import", "tsx", "tests/clients/payer.ts", "viem"],
  ethers: ["node", "--import", "tsx", "tests/clients/payer.ts", "ethers"],
  web3: ["python", "tests/clients/python_payer.py"],
};
export type Library = keyof typeof PROGRAMS;
let wallets = 0;
export const newKey = () => devKey(wallets++);
export const newFolder = () => mkdtempSync(join(net.dir, "payments-"));
export const payerOf = (key: Hex, folder: string, url = net.url) =>
  new Payer(new Connection(url), privateKeyToAccount(key), new FolderStore(folder));

/** A new wallet, with a store and a payee of its own. Its payers have `firstNonce`, unless that is "". */
export async function newWallet(firstNonce = "0") {
  const [key, to] = [newKey(), toHex(0x7700 + wallets, { size: 20 })];
  const store = newFolder();
  await payerOf(key, store).createStore();
  const start = (
    library: Library,
    payments: object[],
    url = net.url,
    folder = store,
    FIRST_NONCE = firstNonce,
  ) => {
    const [program, ...args] = PROGRAMS[library];
    const all = [...args, url, key, folder, JSON.stringify(payments)];
    return spawn(program, all, {
      stdio: ["ignore", "pipe", "inherit"],
      env: { ...process.env, FIRST_NONCE },
    });
  };
  const pay = async (...args: Parameters<typeof start>) => {
    const lines = (await text(start(...args).stdout)).trim().split("\n");
    return lines.toSorted().map((line) => line.split(" ")[1]);
  };
  const transfer = (id: string, value = 1) => ({ id, to, value: String(value) });
  const received = async () => Number((await post(net.url, request("eth_getBalance", to))).result);
  return { start, pay, transfer, received, store, key, to };
}

export const withdraw = (id: string, allocation: Hex) => {
  const [to, value] = [net.cluster.gateway, String(parseEther("2"))];
  return { id, to, value, data: withdrawal(allocation) };
};
export const isFill = (asked: Asked) => asked.method === "eth_fillTransaction";
export const isSend = (asked: Asked) => asked.method === "eth_sendRawTransaction";
