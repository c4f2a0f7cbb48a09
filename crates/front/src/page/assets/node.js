// Calling the rpc node that served this page, and the shapes of its replies.

/**
 * @typedef {{ proposedAt: number | null, provedAt: number | null, finalizedAt: number | null }} Stamps
 * @typedef {Stamps & {
 *   number: number, hash: string, stage: "proposed" | "proving" | "proved",
 *   transactions: number, legs: number, refusals: number,
 *   openedAt: number | null, discardedAt: number | null, waitMs: [number, number] | null,
 * }} Row
 * @typedef {{
 *   now: number, since: number, inFlight: Row[], finalized: Row[], discarded: Row[],
 *   refusals: Record<string, { count: number, message: string, latest: string }>,
 * }} Timeline
 * @typedef {{
 *   name: string, role: string, state: string, leader: boolean,
 *   slow: string | null, alarm: string | null,
 * }} NodeHealth
 * @typedef {{
 *   node: string, chainId: number, floorMs: number, timeline: Timeline,
 *   health: {
 *     nodes: NodeHealth[], missing: string[], problems?: string[], stoodInFor: string[], round: number,
 *   } | null,
 *   waitingFor: string | null, isBehind: boolean, peersHearHarrowgate: boolean,
 * }} Overview
 * @typedef {{
 *   head: { number: string, hash: string }, openTransactions: string, blocksDiscarded: string,
 *   busy: boolean, stalled: boolean, checking: boolean, waitingFor: string,
 *   deadlines?: { settleWithinMs: string, leftMs: string | null, misses: string } | null,
 * }} Pipeline
 * @typedef {{ sender: string, allocation: string, recipient: string, amount: string }} Terms
 * @typedef {{ kind: string, id: string, settledBy?: string | null }} LegId
 * @typedef {LegId | (LegId & Terms)} Leg
 * @typedef {{
 *   status: {
 *     hash: string, status: string, reason?: string, message?: string, nextNonce?: string,
 *     waitingFor?: string, leg?: { index: string }, finalBy?: string,
 *   },
 *   sender: string, nonce: string | null, to: string | null, value: string | null,
 *   acceptedAt: number | null, block: number | null, stamps: Stamps | null,
 *   proved: boolean, reverted: boolean | null, legs: Leg[], settledAt?: number | null,
 * }} Story
 * @typedef {{
 *   number: string, hash: string, parentHash: string, timestamp: string, gasUsed: string,
 *   transactions: string[],
 * }} Block
 * @typedef {{
 *   hash: string, nonce: string, result?: string, reason?: string, blockNumber: string, fee: string,
 * }} Sent
 * @typedef {{
 *   transactionHash: string, blockNumber: string, from: string, to: string, amount: string,
 *   token?: string,
 * }} Transfer
 * @typedef {{
 *   kestrel_getPipeline: Pipeline, kestrel_getOverview: Overview, kestrel_getStory: Story | null,
 *   eth_call: string, eth_blockNumber: string, eth_getBalance: string, eth_getTransactionCount: string,
 *   eth_getCode: string, eth_getBlockByHash: Block | null, eth_getBlockByNumber: Block | null,
 *   eth_getHeaderByNumber: { timestamp: string } | null,
 *   kestrel_getTransactionsBySender: { transactions: Sent[], cursor: string | null },
 *   kestrel_getTransfers: { transfers: Transfer[], cursor: string | null },
 * }} Replies
 */

const PATIENCE_MS = 5000;

const TOKEN = "kestrel-token";

/** A private chain's answer to a token that is missing or bad, or that is no auditor's. */
export class Denied extends Error {}
const DENIED = -32007;

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

/** It is kept until the tab closes. @param {string} token */
export function useToken(token) {
  // A header takes only some characters, and the node says what is wrong with any other token.
  sessionStorage.setItem(TOKEN, token.trim().replace(/[^!-~]/g, "?"));
}

/** Rises when a restore or a forced recovery may have undone what was final. */
export let recovery = 0;
/** Rises only with a restore. */
let generation = 0;

/** What the chain has been through that can undo what was final, or nothing. */
export function setback() {
  if (generation > 0)
    return `This chain has been restored from a backup (generation ${generation}).`;
  return recovery > 0 ? "This chain has had a forced recovery." : "";
}

/** @template {keyof Replies} M @param {M} method @param {unknown[]} params @returns {Promise<Replies[M]>} */
export async function call(method, ...params) {
  const token = sessionStorage.getItem(TOKEN);
  const response = await fetch(".", {
    method: "POST",
    headers: {
      "content-type": "application/json",
      ...(token !== null && { "x-authorization-token": token }),
    },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  recovery = Math.max(recovery, Number(response.headers.get("kestrel-recovery")));
  generation = Math.max(generation, Number(response.headers.get("kestrel-generation")));
  const { result, error } = await response.json();
  if (error) throw new (error.code === DENIED ? Denied : Error)(error.message);
  return result;
}

/** What a final block refused. Only its outcomes list that.
 * @param {string} number @returns {Promise<{ hash: string, reason: string }[]>} */
export function refusedBy(number) {
  const token = sessionStorage.getItem(TOKEN);
  const socket = new WebSocket(`.${token === null ? location.search : `?token=${token}`}`);
  const params = ["outcomes", { from: number }];
  return new Promise((resolve, reject) => {
    const patience = AbortSignal.timeout(PATIENCE_MS);
    patience.addEventListener("abort", () => reject(patience.reason));
    socket.addEventListener("close", () => reject(new Error("it closed the connection")));
    socket.addEventListener("open", () =>
      socket.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "kestrel_subscribe", params })),
    );
    socket.addEventListener("message", ({ data }) => {
      const reply = JSON.parse(data);
      const error = reply.error ?? reply.params?.error;
      if (error) reject(new Error(error.message));
      else if (reply.params) resolve(reply.params.result.refused);
    });
  }).finally(() => socket.close());
}

export async function isReady() {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  return (await fetch("ready", { signal }).catch(() => null))?.ok ?? false;
}

/** @param {unknown} error */
export function reasonOf(error) {
  if (!(error instanceof Error)) return String(error);
  return error.name === "TimeoutError"
    ? `it gave no answer within ${PATIENCE_MS / 1000} s`
    : error.message;
}
