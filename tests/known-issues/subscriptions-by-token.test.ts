// The limit on a bank's subscriptions is counted for each of its tokens.

import assert from "node:assert/strict";
import { on, once } from "node:events";
import { keccak256, toHex } from "viem";
import { eventually, request, startDevnet } from "../devnet.ts";
import { ever, expectedToFail } from "./harness.ts";

const [PER_PARTY, PER_SOCKET] = [256, 64];
const READ_TOKEN = "a-token-that-only-reads-for-the-auditor";
const net = await startDevnet({ rpcs: "1" });

/** Opens a socket, and returns a function that tries to add a subscription to it. */
async function connect(token: string) {
  // Node's WebSocket takes headers, which the browser's type lacks.
  const options = { headers: { authorization: `Bearer ${token}` } } as unknown as string[];
  const socket = new WebSocket(net.cluster.ledger[0].replace("http", "ws"), options);
  await once(socket, "open");
  return async () => {
    socket.send(JSON.stringify(request("harrowgate_subscribeUpdates", {})));
    for await (const [{ data }] of on(socket, "message", { close: ["close"] })) {
      const reply = JSON.parse(data);
      if (reply.id) return "result" in reply;
    }
    throw new Error("the socket closed");
  };
}

expectedToFail("a bank has at most 256 subscriptions at a replica", async () => {
  const hash = keccak256(toHex(READ_TOKEN));
  await net.kestrel("bank", "--as", "bank-01", "add-read-token", "auditor", "--token-hash", hash);
  for (let sockets = 0; sockets < PER_PARTY / PER_SOCKET; sockets++) {
    const subscribe = await connect(net.cluster.banks[0].token);
    for (let count = 0; count < PER_SOCKET; count++) await eventually("a subscription", subscribe);
  }
  const getsMore = await ever(await connect(READ_TOKEN));
  return () => assert.ok(!getsMore, "a read-only token got subscription 257");
});
