// Stock clients right after a heavy deployment, and their watchers of logs across a restart.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { Contract, JsonRpcProvider } from "ethers";
import { type Hex, createPublicClient, erc20Abi, getContractAddress, http } from "viem";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { PAYEE, initcode } from "./fixtures.ts";

const net = await startDevnet();
const { viem, ethers, receipt } = clientsOf(net.url);

/** Stores 1 in slot 0. It is so long that its deployment is deferred. */
const LARGE_SETTER = initcode(`0x60015f5500${"00".repeat(24_000)}`);

test("a call that is estimated right after its contract's deployment has enough gas", async () => {
  const [first, second] = [viem(), ethers()];
  const contractOf = (from: string) => getContractAddress({ from: from as Hex, nonce: 0n });
  await first.sendTransaction({ data: LARGE_SETTER });
  const hash = await first.sendTransaction({ to: contractOf(first.account.address), data: "0x01" });
  await second.sendTransaction({ data: LARGE_SETTER });
  const call = { to: contractOf(second.address), data: "0x01", nonce: 1 };
  for (const sent of [hash, (await second.sendTransaction(call)).hash]) {
    assert.equal((await receipt(sent)).status, "0x1");
  }
});

test("each client's watcher gets each event once, from a past block and across a restart", async (t) => {
  const [payer, url] = [viem(), net.cluster.rpc[1]];
  const token = { address: net.cluster.token, abi: erc20Abi } as const;
  const paid: Hex[] = [];
  const pay = async () => {
    const hash = await payer.writeContract({
      ...token,
      functionName: "transfer",
      args: [PAYEE, 1n],
    });
    paid.push(hash);
    return BigInt((await receipt(hash)).blockNumber);
  };
  const fromBlock = await pay();
  const seen: Hex[] = [];
  let isUninstalled = false;
  const onFetchResponse = async (response: Response) => {
    isUninstalled ||= (await response.clone().json()).result === true;
  };
  const stop = createPublicClient({ transport: http(url, { onFetchResponse }) }).watchContractEvent(
    {
      ...token,
      fromBlock,
      pollingInterval: 100,
      onLogs: (logs) => seen.push(...logs.map((log) => log.transactionHash)),
    },
  );
  // viem polls for ever unless the node answers its call to uninstall the filter.
  t.after(async () => {
    stop();
    await eventually("the filter's end", () => isUninstalled);
  });

  const watcher = ["tests/clients/web3_watch.py", url, token.address, `${fromBlock}`];
  const python = spawn("python", watcher, { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => python.kill("SIGKILL"));
  const byWeb3: string[] = [];
  createInterface(python.stdout).on("line", (hash) => byWeb3.push(hash));

  // ethers' watcher cannot start in the past, so it is owed what follows its filter's creation.
  const provider = new JsonRpcProvider(url);
  t.after(() => provider.destroy());
  const byEthers: string[] = [];
  let isPolling = false;
  await provider.on("debug", ({ payload }) => {
    isPolling ||= JSON.stringify(payload ?? "").includes("eth_getFilterChanges");
  });
  await eventually("the past event", () => seen.length > 0 && byWeb3.length > 0);
  await new Contract(token.address, erc20Abi, provider).on("Transfer", (...args) => {
    byEthers.push(args.at(-1).log.transactionHash);
  });
  await eventually("ethers' filter", () => isPolling);

  const node = net.cluster.nodes.find(({ name }) => name === "rpc-2");
  assert.ok(node);
  process.kill(node.pid, "SIGKILL");
  await pay();
  const restarted = spawn(process.env.KESTREL ?? "kestrel", ["node", "--config", node.config], {
    stdio: "ignore",
  });
  t.after(() => restarted.kill("SIGKILL"));
  await eventually("the restart", () => post(url, request("eth_chainId")).catch(() => null));
  await pay();
  const lists: string[][] = [seen, byWeb3, byEthers];
  await eventually("the last event", () => lists.every((list) => list.includes(paid[2])));
  assert.deepEqual(lists, [paid, paid, paid.slice(1)]);
});
