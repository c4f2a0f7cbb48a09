// A client that moves among rpc nodes, as behind a load balancer.

import assert from "node:assert/strict";
import { test } from "node:test";
import { WebSocketProvider } from "ethers";
import { createPublicClient, erc20Abi, http } from "viem";
import { eventually, post, request, startDevnet } from "../devnet.ts";
import { clientsOf } from "./clients.ts";
import { PAYEE, withdrawal } from "./fixtures.ts";

const net = await startDevnet();
const { viem, receipt } = clientsOf(net.url);
const [wallet, filler] = [viem(), viem()];
const { address } = wallet.account;

/** A client for one request, whose reply's headers are kept. */
function reader(url: string) {
  const seen = { headers: new Headers() };
  const onFetchResponse = (response: Response) => void (seen.headers = response.headers);
  const client = createPublicClient({ transport: http(url, { onFetchResponse }) });
  return { client, seen, isStale: () => seen.headers.has("kestrel-stale") };
}

test("a node that has been paused shows all that another has, or says that it is stale", async () => {
  const [second, token] = [net.cluster.rpc[1], net.cluster.token];
  let [paid, unmarked] = [0, 0];
  await eventually("enough unmarked replies", async () => {
    const { replies } = await net.whilePaused("rpc-2", async () => {
      const call = { address: token, abi: erc20Abi, functionName: "transfer" } as const;
      const hash = await wallet.writeContract({ ...call, args: [PAYEE, 1n] });
      const number = BigInt((await receipt(hash)).blockNumber);
      paid++;
      const reads: ((client: ReturnType<typeof reader>["client"]) => Promise<boolean>)[] = [
        async (it) => (await it.getBlockNumber()) >= number,
        async (it) => (await it.getBlock({ blockTag: "finalized" })).number >= number,
        async (it) => (await it.getTransactionCount({ address })) === paid,
        async (it) =>
          (await it.readContract({ ...call, functionName: "balanceOf", args: [PAYEE] })) ===
          BigInt(paid),
        async (it) => (await it.getTransactionReceipt({ hash })).blockNumber === number,
        async (it) => (await it.getLogs({ address: token, fromBlock: 0n })).length === paid,
      ];
      // These wait in the paused node's sockets, so they are the first thing that it sees.
      const asked = reads.map(async (read) => {
        const { client, isStale } = reader(second);
        return { read, isCurrent: await read(client).catch(() => false), isStale: isStale() };
      });
      await receipt(await filler.sendTransaction({ to: PAYEE }));
      return { replies: Promise.all(asked) };
    });
    for (const { read, isCurrent, isStale } of await replies) {
      assert.ok(isCurrent || isStale, `it went back: ${read}`);
      unmarked += Number(!isStale);
    }
    return unmarked >= 24;
  });
});

test("a pending read that leaves out an accepted transaction is marked stale", async () => {
  const { client, isStale } = reader(net.url);
  const [to, blockTag] = [`0x${"42".repeat(20)}`, "pending"] as const;
  const leg = { to: net.cluster.gateway, data: withdrawal(await net.allocate("1")), value: 1n };
  // Nobody asks Harrowgate about the leg, so the payment behind it cannot run.
  const hash = await net.whilePaused("builder", async () => {
    await filler.sendTransaction({ ...leg, gas: 200_000n });
    const sent = await wallet.sendTransaction({ to, value: 5n });
    assert.deepEqual([await client.getBalance({ address: to, blockTag }), isStale()], [0n, true]);
    await client.call({ to, blockTag });
    assert.ok(isStale());
    return sent;
  });
  await receipt(hash);
  await eventually("an unmarked balance", async () => {
    assert.equal(await client.getBalance({ address: to, blockTag }), 5n);
    return !isStale();
  });
});

test("while Harrowgate is away, reads are marked stale, sends work and the node is ready", async (t) => {
  const socket = new WebSocketProvider(net.wsUrl);
  t.after(() => socket.destroy());
  const { client, seen, isStale } = reader(net.url);
  const hash = await net.whilePaused("ledger", async () => {
    await client.getBalance({ address });
    assert.ok(isStale());
    assert.equal((await socket.send("kestrel_checkHead", [])).stale, true);
    const sent = await wallet.sendTransaction({ to: PAYEE });
    await eventually("the outage noticed", async () => {
      const { result } = await post(net.url, request("kestrel_getPipeline"));
      return !result.harrowgateReachable;
    });
    const body = JSON.stringify([request("kestrel_getTransactionStatus", sent)]);
    const headers = { "content-type": "application/json" };
    const batch = await fetch(net.url, { method: "POST", headers, body });
    assert.equal(batch.headers.get("kestrel-stale"), "true");
    assert.equal((await fetch(`${net.url}/ready`)).status, 200);
    return sent;
  });
  assert.equal((await receipt(hash)).status, "0x1");
  await eventually("an unmarked read", () => client.getBalance({ address }).then(() => !isStale()));
  const { stale, generation } = await eventually("a check", async () => {
    const check = await socket.send("kestrel_checkHead", []);
    return check.stale ? null : check;
  });
  assert.deepEqual(
    [stale, String(Number(generation))],
    [false, seen.headers.get("kestrel-generation")],
  );
});
