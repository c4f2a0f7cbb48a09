// Open bugs of nodes that drain, are cut off or serve many clients.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { getContractAddress, pad, toHex } from "viem";
import { initcode } from "../clients/fixtures.ts";
import { type Node, ask, startChain, wallet } from "./chain.ts";
import { knownIssues, need } from "./expected.ts";

function cpuInMs({ pid }: Node) {
  const [user, system] = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ").slice(13, 15);
  return 10 * (Number(user) + Number(system));
}

const newAddress = () => toHex(randomBytes(20));

knownIssues("nodes", {
  // At full size, two clients' simulations of that cost take every worker.
  async "a simulation costs about as much at an older block as at the latest"(t) {
    const chain = await startChain(t, { wallets: "100000", "block-time": "2s" });
    // This contract pays one wei to each of the 450 addresses after the one that it is given.
    const data = initcode("0x5f356101c25b5f5f5f5f60018686015ff150600190038060055700");
    const { blockNumber } = await chain.pay(wallet(0), { to: undefined, value: 0n, data });
    const to = getContractAddress({ from: wallet(0).address, nonce: 0n });
    const paying = (index: number) =>
      chain.pay(wallet(index), { to, gas: 16_700_000n, value: 450n, data: pad(newAddress()) });
    for (let round = 0; round < 4; round++)
      await Promise.all(Array.from({ length: 50 }, (_, i) => paying(1 + 50 * round + i)));

    const blockStateCalls = Array.from({ length: 256 }, () => ({
      stateOverrides: Object.fromEntries(Array.from({ length: 60 }, () => [newAddress(), {}])),
    }));
    const costAt = async (block: string) => {
      const before = cpuInMs(chain.nodes("rpc")[0]);
      const { result, error } = await ask(chain.url, "eth_simulateV1", [
        { blockStateCalls },
        block,
      ]);
      need(result, `a simulation: ${error?.message}`);
      return cpuInMs(chain.nodes("rpc")[0]) - before;
    };
    const [latest, older] = [await costAt("latest"), await costAt(blockNumber)];
    assert.ok(older < 2 * latest, `it took ${older} ms of CPU, and ${latest} ms at the latest`);
  },
});
