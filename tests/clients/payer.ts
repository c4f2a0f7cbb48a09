// `payer.ts viem|ethers URL KEY FOLDER PAYMENTS` makes a JSON list of payments at once, and prints how each ends.

import { existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Wallet } from "ethers";
import { Connection, type Hex, Payer, type Paying } from "kestrel-client";
import { accountOf } from "kestrel-client/ethers";
import { FolderStore } from "kestrel-client/folder";
import { privateKeyToAccount } from "viem/accounts";

const [library, url, key, folder, payments] = process.argv.slice(2);
const account = library === "viem" ? privateKeyToAccount(key as Hex) : accountOf(new Wallet(key));
const payer = new Payer(
  new Connection(url, { viewer: account }),
  account,
  new FolderStore(folder),
  { firstNonce: process.env.FIRST_NONCE ? Number(process.env.FIRST_NONCE) : undefined },
);

interface Asked extends Paying {
  id: string;
  value: string;
  to: Hex;
  /** The payment starts once this file exists. */
  after?: string;
}

JSON.parse(payments).forEach(async (asked: Asked, index: number) => {
  const { id, value, timeoutMs, acceptWithinMs, renewsExpired, mostGas, after, ...rest } = asked;
  if (after) while (!existsSync(after)) await sleep(50);
  const options = { timeoutMs, acceptWithinMs, renewsExpired, mostGas };
  const end = await payer.pay(id, { ...rest, value: BigInt(value) }, options).then(
    (end) => (end.verdict === "not paid" ? (end.rejection ?? end.reason) : end.verdict),
    (error) => (error.code === "ENOENT" ? "FileNotFoundError" : error.name),
  );
  console.log(`${index} ${end}`);
});
