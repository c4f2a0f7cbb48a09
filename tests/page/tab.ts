// A browser's tab on the operator's page, and a wallet that gives it something to show.

import { after } from "node:test";
import { chromium } from "playwright-core";
import { type Hex, createWalletClient, http, parseEther, publicActions, toHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { GATEWAY, gatewayAbi, kestrel, withdrawalId } from "../../examples/typescript/kestrel.ts";
import { PATIENCE_MS, devKey, eventually } from "../devnet.ts";

export async function openTab() {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  after(() => browser.close());
  const page = await browser.newPage({ timezoneId: "UTC" });
  page.setDefaultTimeout(PATIENCE_MS);
  const sees = (id: string, text: string | RegExp) =>
    page.locator(`#${id}`).filter({ hasText: text }).waitFor();
  const search = async (query: string) => {
    await page.getByRole("searchbox").fill(query);
    await page.keyboard.press("Enter");
  };
  const textOf = async (id: string) => (await page.locator(`#${id}`).textContent()) ?? "";
  return { page, sees, search, textOf };
}

let references = 0;
export const newReference = () => ++references;

/** Asks again while the node cannot tell or is busy, as it may after a fault or on a slow machine. */
const fetchPatiently: typeof fetch = (url, options) =>
  eventually("an answer", async () => {
    const response = await fetch(url, options);
    const { error } = await response.clone().json();
    return [-32002, -32005].includes(error?.code) ? null : response;
  });

export function walletAt(url: string, key = devKey(0)) {
  const account = privateKeyToAccount(key);
  const transport = http(url, { fetchFn: fetchPatiently, timeout: PATIENCE_MS });
  const wallet = createWalletClient({ account, chain: kestrel, transport }).extend(publicActions);
  async function withdraw(
    allocation: Hex,
    recipient: string,
    number = newReference(),
    gas = 200_000n,
  ) {
    const reference = toHex(number, { size: 32 });
    const args = [reference, allocation, recipient] as const;
    const call = { address: GATEWAY, abi: gatewayAbi, functionName: "withdraw", args } as const;
    const hash = await wallet.writeContract({ ...call, value: parseEther("1.5"), gas });
    return { hash, id: withdrawalId(wallet.account.address, reference) };
  }
  /** Deploys this code, and returns its address. */
  async function deploy(data: Hex) {
    const hash = await wallet.sendTransaction({ data });
    return (await wallet.waitForTransactionReceipt({ hash })).contractAddress as Hex;
  }
  return { wallet, withdraw, deploy };
}
