// Prints what one payment by each stock client costs the node at each URL that is given.
// They pay from the development wallets from FIRST_WALLET on, which no other load may use.

import { devKey } from "../devnet.ts";
import { meter, payers } from "./costs.ts";

let wallet = Number(process.env.FIRST_WALLET ?? 0);
const rows = process.argv.slice(2).flatMap((target) =>
  Object.entries(payers).map(async ([client, pay]) => {
    const [key, { cost, url }, began] = [devKey(wallet++), await meter(target), Date.now()];
    const outcome = await pay(url, key).catch((error: Error) => error.name);
    const [calls, kB] = [cost.calls.length, Math.round(cost.bytes / 100) / 10];
    if (process.env.SHOW_CALLS) console.log(client, cost.calls.map((it) => it.method).join(" "));
    return { target, client, outcome, calls, kB, seconds: (Date.now() - began) / 1000 };
  }),
);
console.table(await Promise.all(rows));
