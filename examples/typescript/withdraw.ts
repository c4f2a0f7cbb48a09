// Pays a bank on Harrowgate, out of an allocation that it has accepted.

import { type Hex, encodeFunctionData, isHash, keccak256, parseEther, toHex } from "viem";
import { GATEWAY, connect, gatewayAbi, pay, withdrawalId } from "./kestrel.ts";

const [allocation, recipient, coins, invoice] = process.argv.slice(2);
if (!invoice || !isHash(allocation)) {
  console.error("usage: withdraw.ts ALLOCATION RECIPIENT COINS INVOICE");
  process.exit(2);
}

const wallet = connect();
// A reference settles once, so running this again cannot pay the same invoice twice.
const reference: Hex = keccak256(toHex(invoice));
const data = encodeFunctionData({
  abi: gatewayAbi,
  functionName: "withdraw",
  args: [reference, allocation, recipient],
});
const block = await pay(wallet, { to: GATEWAY, data, value: parseEther(coins) });
console.log(
  `withdrawal ${withdrawalId(wallet.account.address, reference)} settled in block ${block}`,
);
