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
 *   health: { nodes: NodeHealth[], missing: string[], stoodInFor: string[], round: number } | null,
 *   isBehind: boolean, peersHearHarrowgate: boolean,
 * }} Overview
 * @typedef {{
 *   head: { number: string, hash: string }, openTransactions: string, blocksDiscarded: string,
 *   busy: boolean, stalled: boolean, waitingFor: string,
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
 *   kestrel_getTransactionsBySender: { transactions: Sent[], cursor: string | null },
 *   kestrel_getTransfers: { transfers: Transfer[], cursor: string | null },
 * }} Replies
 */

const PATIENCE_MS = 5000;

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
  const response = await fetch(".", {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  recovery = Math.max(recovery, Number(response.headers.get("kestrel-recovery")));
  generation = Math.max(generation, Number(response.headers.get("kestrel-generation")));
  const { result, error } = await response.json();
  if (error) throw new Error(error.message);
  return result;
}

/** @param {unknown} error */
export function reasonOf(error) {
  if (!(error instanceof Error)) return String(error);
  return error.name === "TimeoutError"
    ? `it gave no answer within ${PATIENCE_MS / 1000} s`
    : error.message;
}
