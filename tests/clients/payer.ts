// `payer.ts viem|ethers URL KEY FOLDER PAYMENTS` makes a JSON list of payments at once, and prints how.

import { Wallet } from "ethers";
import { Connection, type Hex, Payer } from "kestrel-client";
import { accountOf } from "kestrel-client/ethers";
import { FolderStore } from "kestrel-client/folder";
import { privateKeyToAccount } from "viem/accounts";

const [library, url, key, folder, payments] = process.argv.slice(2);
const account = library === "viem" ? privateKeyToAccount(key as Hex) : accountOf(new Wallet(key));
const payer = new Payer(new Connection(url), account, new FolderStore(folder));

const pay = ({ id, value, ...rest }: { id: string; value: string; to: Hex }) =>
  payer.pay(id, { ...rest, value: BigInt(value) }).then(
    (end) => (end.verdict === "not paid" ? end.reason : end.verdict),
    (error) => (error.code === "ENOENT" ? "FileNotFoundError" : error.name),
  );
console.log(JSON.stringify(await Promise.all(JSON.parse(payments).map(pay))));
