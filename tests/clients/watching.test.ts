// Stock clients right after a heavy deployment, and a watcher of logs across a restart of its node.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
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

test("viem's watcher gets each event once, from a past block and across a restart", async (t) => {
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
  const seen: Hex[] = [];
  let isUninstalled = false;
  const onFetchResponse = async (response: Response) => {
    isUninstalled ||= (await response.clone().json()).result === true;
  };
  const stop = createPublicClient({ transport: http(url, { onFetchResponse }) }).watchContractEvent(
    {
      ...token,
      fromBlock: await pay(),
      pollingInterval: 100,
      onLogs: (logs) => seen.push(...logs.map((log) => log.transactionHash)),
    },
  );
  // viem polls for ever unless the node answers its call to uninstall the filter.
  t.after(async () => {
    stop();
    await eventually("the filter's end", () => isUninstalled);
  });
  await eventually("the past event", () => seen.length > 0);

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
  await eventually("the last event", () => seen.includes(paid[2]));
  assert.deepEqual(seen, paid);
});
