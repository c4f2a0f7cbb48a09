// Open bugs that stock clients meet.

import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { FetchRequest, JsonRpcProvider } from "ethers";
import { kestrelTransport } from "kestrel-client/viem";
import { createPublicClient, http } from "viem";
import { GATEWAY } from "../../examples/typescript/kestrel.ts";
import { PAYEE } from "../clients/fixtures.ts";
import { eventually, request } from "../devnet.ts";
import { startHaproxy } from "../proxy/haproxy.ts";
import { ask, kill, ready, signal, startChain, wallet, withdrawing } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

knownIssues("clients", {
  async "a filter keeps its changes if the poll's WebSocket closes before the reply"(t) {
    const chain = await startChain(t);
    const [rpc, ledger] = [chain.nodes("rpc"), chain.nodes("ledger")];
    const newFilter = () => chain.read("eth_newFilter", [{ address: GATEWAY }]);
    const filters = await Promise.all(Array.from({ length: 100 }, newFilter));
    await chain.pay(wallet(0), withdrawing(await chain.allocate("5")));
    await kill(ledger);
    // The node learns that its checks of the head fail, and stops waiting for them.
    for (const end = Date.now() + 5000; Date.now() < end; await sleep(100))
      await ask(chain.url, "eth_blockNumber");

    let replies = 0;
    const sockets = filters.map(() => new WebSocket(chain.wsUrl));
    sockets.forEach((socket) => (socket.onmessage = () => replies++));
    await Promise.all(sockets.map((socket) => once(socket, "open")));
    signal(rpc, "SIGSTOP");
    await sleep(100);
    sockets.forEach((it, i) =>
      it.send(JSON.stringify(request("eth_getFilterChanges", filters[i]))),
    );
    await sleep(900);
    sockets.forEach((socket) => socket.close());
    await sleep(500);
    signal(rpc, "SIGCONT");
    await sleep(2000);
    chain.start(ledger);
    await ready(chain.cluster.nodes);

    let skipped = 0;
    for (const filter of filters) {
      const poll = async () => (await chain.read("eth_getFilterChanges", [filter])).length;
      if ((await poll()) + (await poll()) === 0) skipped++;
    }
    need(replies === 0, "no poll to be answered");
    assert.equal(skipped, 0, `${skipped} of 100 filters never gave their event`);
  },

  async "a package's watcher that starts in an outage hears the events after it"(t) {
    const chain = await startChain(t);
    const [allocation, ledger] = [await chain.allocate("5"), chain.nodes("ledger")];
    await kill(ledger);
    await sleep(8000);
    // These are the first calls of a watcher in viem 2.58.24. The version that we pin makes only the second.
    const client = createPublicClient({ transport: kestrelTransport(chain.url) });
    const making = client
      .getBlockNumber()
      .then(() => client.createEventFilter({ address: GATEWAY }));
    making.catch(() => {});
    await sleep(3000);
    const hash = await chain.send(wallet(0), withdrawing(allocation));
    await sleep(5000);
    chain.start(ledger);
    const [filter] = [await making, await chain.status(hash, /finalized/)];
    const events = await client.getFilterChanges({ filter });
    assert.ok(events.length > 0, "it never heard of a payment that was sent after it had started");
  },

  async "stock ethers hears events behind the shipped balancer, or an error"(t) {
    const chain = await startChain(t, { rpcs: "2", "block-time": "2s" });
    const proxy = await startHaproxy(chain.dir, chain.cluster.rpc, false, "30s");
    const allocation = await chain.allocate("5");
    const route = new FetchRequest(proxy.url);
    route.getUrlFunc = FetchRequest.createGetUrlFunc({ agent: proxy.stranger(1).agent });
    const provider = new JsonRpcProvider(route, undefined, { staticNetwork: true });
    let [events, errors] = [0, 0];
    await provider.on("error", () => errors++);
    await provider.on({ address: GATEWAY }, () => events++);
    await sleep(3000);
    for (const index of [0, 1, 2, 3, 4]) await chain.pay(wallet(index), withdrawing(allocation));
    await sleep(15_000);
    provider.pause();
    assert.ok(events === 5 || errors > 0, `it heard ${events} of 5 events, and no error`);
  },

  async "stock ethers outlives a failed poll on a WebSocket"(t) {
    const chain = await startChain(t, { rpcs: "2" });
    await kill(chain.nodes("prover"));
    const hash = await chain.send(wallet(0));
    await kill([...chain.nodes("ledger", "log"), chain.nodes("rpc")[1]]);
    const program = `
      import { WebSocketProvider } from "ethers";
      const provider = new WebSocketProvider("${chain.wsUrl}");
      await provider.on("error", () => {});
      await provider.once("${hash}", () => {});
      setTimeout(() => process.exit(0), 20_000);`;
    const running = chain.run("node", "--input-type=module", "--eval", program);
    const end = await running.catch((error: Error) => error);
    if (!(end instanceof Error)) return;
    need(end.message.includes("-32002"), `a failed poll, and not ${end.message}`);
    assert.fail("an unhandled rejection ended its process");
  },

  async "a viem watcher with no fromBlock goes on after its node's reboot"(t) {
    const chain = await startChain(t, { rpcs: "2" });
    const [allocation, rebooted] = [await chain.allocate("5"), chain.nodes("rpc")[1]];
    const transport = http(chain.cluster.rpc[1]);
    let [events, errors] = [0, 0];
    const stop = createPublicClient({ transport, pollingInterval: 200 }).watchEvent({
      address: GATEWAY,
      onLogs: (logs) => (events += logs.length),
      onError: () => errors++,
    });
    t.after(stop);
    await sleep(8000);
    await kill([rebooted]);
    writeFileSync(join(dirname(rebooted.config), "faults", "power-cut"), "");
    await chain.pay(wallet(0), withdrawing(allocation));
    chain.start([rebooted]);
    await ready([rebooted]);
    await chain.pay(wallet(1), withdrawing(allocation));
    errors = 0;
    await eventually("more polls", () => events > 0 || errors >= 10);
    assert.ok(events > 0, "it fails at every poll, and hears no later event");
  },

  async "the latest state can be read while Harrowgate and one rpc node are away"(t) {
    const chain = await startChain(t, { rpcs: "2" });
    await chain.pay(wallet(0));
    await kill([...chain.nodes("ledger"), chain.nodes("rpc")[1]]);
    await sleep(5000);
    const { result, error } = await ask(chain.url, "eth_getBalance", [PAYEE, "latest"]);
    need(result ?? error, "a reply");
    assert.ok(result, `the read got ${error?.code}`);
  },
});
