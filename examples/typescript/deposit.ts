// Claims a deposit that a bank has made for this wallet on Harrowgate.

import { encodeFunctionData, formatEther, isHash, parseEther } from "viem";
import { GATEWAY, connect, gatewayAbi, pay } from "./kestrel.ts";

const [deposit, coins] = process.argv.slice(2);
if (!coins || !isHash(deposit)) {
  console.error("usage: deposit.ts DEPOSIT COINS");
  process.exit(2);
}

const wallet = connect();
const data = encodeFunctionData({
  abi: gatewayAbi,
  functionName: "claim",
  args: [deposit, parseEther(coins)],
});
const block = await pay(wallet, { to: GATEWAY, data });
const balance = await wallet.getBalance({ address: wallet.account.address });
console.log(`claimed in block ${block}; the balance is ${formatEther(balance)}`);
