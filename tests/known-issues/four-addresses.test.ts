// A full port makes room only at the cost of an address that has over a quarter of its
// connections.

import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { Agent, request as send } from "node:http";
import { request } from "../devnet.ts";
import { Deployment } from "./deployment.ts";
import { ever, expectedToFail } from "./harness.ts";

const CONNECTIONS = 64;
const chain = new Deployment();

const isAnswered = (agent: Agent) =>
  new Promise<boolean>((resolve) => {
    const options = { agent, method: "POST", headers: { "content-type": "application/json" } };
    send(chain.cluster.rpc[0], options, (reply) => reply.resume().on("close", () => resolve(true)))
      .on("error", () => resolve(false))
      .end(JSON.stringify(request("eth_chainId")));
  });

expectedToFail("four addresses cannot keep a fifth from connecting", async () => {
  await chain.create(() =>
    appendFileSync(chain.node("rpc-1").config, `\n[public.limits]\nconnections = ${CONNECTIONS}\n`),
  );
  const holders = Array.from(
    { length: CONNECTIONS },
    (_, index) => new Agent({ keepAlive: true, localAddress: `127.0.0.${10 + (index % 4)}` }),
  );
  const newcomer = new Agent({ localAddress: "127.0.0.20" });
  let refusals = 0;
  const isLockedOut = await ever(async () => {
    const isFull = (await Promise.all(holders.map(isAnswered))).every(Boolean);
    refusals = isFull && !(await isAnswered(newcomer)) ? refusals + 1 : 0;
    return refusals === 20;
  });
  return () => assert.ok(!isLockedOut, "20 connections in a row were closed unanswered");
});
