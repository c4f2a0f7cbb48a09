// Stock clients on their defaults, each with a wallet of its own.

import { once } from "node:events";
import { cpSync, mkdtempSync, rmSync, symlinkSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { type TestContext, after } from "node:test";
import { JsonRpcProvider, Wallet } from "ethers";
import { type Hex, createWalletClient, defineChain, http, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { kestrel } from "../../examples/typescript/kestrel.ts";
import { devKey, eventually, post, request } from "../devnet.ts";
import { initcode } from "./fixtures.ts";

// The package's own launcher exits with 0 even when cast fails.
const platform = `${process.platform}-${process.arch.replace("x64", "amd64")}`;
export const CAST = `node_modules/@foundry-rs/cast-${platform}/bin/cast`;
export const FORGE = `node_modules/@foundry-rs/forge-${platform}/bin/forge`;
export const ANVIL = `node_modules/@foundry-rs/anvil-${platform}/bin/anvil`;

/** Copies one of this folder's projects to a folder that lasts until the test ends. */
export function copyOfProject(t: TestContext, project: string) {
  const scratch = mkdtempSync(join(tmpdir(), `kestrel-${project}-`));
  t.after(() => rmSync(scratch, { recursive: true, maxRetries: 5 }));
  cpSync(`tests/clients/${project}`, scratch, { recursive: true });
  for (const name of ["package.json", "node_modules"])
    symlinkSync(resolve(name), join(scratch, name));
  return scratch;
}

export async function freePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

export function clientsOf(url: string) {
  let wallets = 0;
  const provider = new JsonRpcProvider(url);
  after(() => provider.destroy());
  const ethers = () => new Wallet(devKey(wallets++), provider);

  // Not the examples' definition: viem must also work knowing nothing about Kestrel.
  const { id, name, nativeCurrency } = kestrel;
  const chain = defineChain({ id, name, nativeCurrency, rpcUrls: { default: { http: [url] } } });
  const viem = () => {
    const account = privateKeyToAccount(devKey(wallets++));
    return createWalletClient({ account, chain, transport: http() }).extend(publicActions);
  };

  const ask = async (method: string, ...params: unknown[]) =>
    (await post(url, request(method, ...params))).result;
  const status = (hash: string) => ask("kestrel_getTransactionStatus", hash);
  /** A stock client polls for a receipt every 4 s, which would make the suite slow. */
  const receipt = (hash: string) =>
    eventually(`the receipt of ${hash}`, () => ask("eth_getTransactionReceipt", hash));
  const deployer = viem();
  const deploy = async (code: Hex): Promise<Hex> =>
    (await receipt(await deployer.sendTransaction({ data: initcode(code) }))).contractAddress;
  return { provider, ethers, viem, ask, status, receipt, deploy };
}
