// Makes blocks large, with calldata. In a reply each of its bytes is two.

import { type Hex, parseGwei } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { devKey, eventually, post, request } from "../devnet.ts";
import { PAYEE } from "./fixtures.ts";

const DATA: Hex = `0x${"00".repeat(120_000)}`;
/** So many fit in one request. */
const AT_ONCE = 50;

/** Sends 120 kB from each of the first `wallets` wallets, and gives the hashes that were accepted. */
export async function sendFillers(url: string, chainId: number, wallets: number): Promise<Hex[]> {
  const sign = async (_: unknown, id: number) => {
    const account = privateKeyToAccount(devKey(id));
    const count = await post(url, request("eth_getTransactionCount", account.address, "pending"));
    const fields = { chainId, gas: 1_300_000n, gasPrice: parseGwei("2"), data: DATA };
    const raw = await account.signTransaction({
      ...fields,
      to: PAYEE,
      nonce: Number(count.result),
    });
    return { ...request("eth_sendRawTransaction", raw), id };
  };
  const sends = await Promise.all(Array.from({ length: wallets }, sign));
  const hashes: Hex[] = [];
  while (sends.length) {
    const replies: { result?: Hex }[] = await post(url, sends.splice(0, AT_ONCE));
    hashes.push(...replies.flatMap(({ result }) => result ?? []));
  }
  return hashes;
}

/** The same, until they are committed, most likely in one block. */
export async function fill(url: string, chainId: number, wallets: number) {
  for (const hash of await sendFillers(url, chainId, wallets)) {
    const receipt = async () =>
      (await post(url, request("eth_getTransactionReceipt", hash))).result;
    await eventually("a filler's receipt", receipt);
  }
}
