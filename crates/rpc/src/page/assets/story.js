// One transaction's story. The address bar holds the query, so a story can be linked to.

import { byId, clock, coins, count, html, seconds, show } from "./dom.js";
import { call, reasonOf, recovery } from "./node.js";

/** @import { Child } from "./dom.js" */
/** @import { Leg, Story } from "./node.js" */

const POLL_MS = 500;
/** For a search that only a new transaction, or the node's return, can change. */
const SLOW_POLL_MS = 2000;
/** A hash is shown whole. */
const LONGEST_ECHO = 80;
const NOT_FOUND =
  "The log has no transaction with this hash, and none has asked for a leg with this ID.";

/** Rises with each search, so that an earlier one stops. */
let latestSearch = 0;

/** Tells the story of `query`, and keeps it fresh until the next search. @param {string} query */
export async function follow(query) {
  const search = ++latestSearch;
  byId("story").hidden = false;
  const digits = /^(?:0x)?([0-9a-f]{64})$/i.exec(query)?.[1];
  if (!digits) return notice(query, "A hash or an ID is 0x and 64 hex digits.");
  notice(query, "Searching…");
  const id = `0x${digits.toLowerCase()}`;
  let shown = "";
  while (search === latestSearch) {
    const askedIn = recovery;
    // Another transaction may take over a leg's ID, so the query is asked again, and not the hash.
    const story = await call("kestrel_getStory", id).catch(reasonOf);
    if (search !== latestSearch) return;
    // Drawing the same again would clear the reader's selection.
    if (shown !== JSON.stringify(story)) {
      shown = JSON.stringify(story);
      if (typeof story === "string") notice(query, `This node cannot tell: ${story}`);
      else if (story) tell(story, id);
      else notice(query, NOT_FOUND);
    }
    const isFound = typeof story !== "string" && story !== null;
    const isOver = isFound && isLastWord(story, id) && !lacksSettlementTime(story);
    // Only a restore or a forced recovery can change the last word.
    do await pause(isFound && !hasEnded(story) ? POLL_MS : SLOW_POLL_MS);
    while (isOver && hasNothingNew(search, askedIn));
  }
}

/** @param {number} ms */
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** @param {number} search @param {number} askedIn */
const hasNothingNew = (search, askedIn) => search === latestSearch && askedIn === recovery;

/** A hash ends once. A leg that was refused or reverted can be signed again, until it settles.
 * @param {Story} story @param {string} id */
const isLastWord = (story, id) =>
  story.status.hash === id
    ? hasEnded(story)
    : story.status.status === "finalized" && !story.reverted;

/** Whether the node could not ask Harrowgate when its legs settled. @param {Story} story */
const lacksSettlementTime = ({ status, reverted, legs, settledAt }) =>
  status.status === "finalized" && !reverted && legs.length > 0 && settledAt === undefined;

/** @param {Story} story */
const hasEnded = ({ status }) => ["finalized", "refused"].includes(status.status);

/** @param {string} tone @param {Child[]} title @param {Child[]} body */
function frame(tone, title, body) {
  byId("story").className = `card wide ${tone}`;
  show("story", html("h2", {}, ...title), html("a", { href: "#" }, "Close"), ...body);
}

/** @param {string} query @param {string} text */
function notice(query, text) {
  const echo = query.length > LONGEST_ECHO ? `${query.slice(0, LONGEST_ECHO)}…` : query;
  frame("", [html("code", {}, echo)], [html("p", { class: "body" }, text)]);
}

/** @param {Story} story @param {string} id What was searched for. */
function tell(story, id) {
  const isReverted = story.reverted && story.status.status === "finalized";
  const status = isReverted ? "reverted" : story.status.status;
  const searched = story.legs.find((leg) => leg.id === id);
  const kinds = new Set((searched ? [searched] : story.legs).map((leg) => leg.kind));
  const subject =
    { withdrawal: "Withdrawal", deposit: "Deposit" }[[...kinds].join()] ?? "Transaction";
  const rows = facts(story, searched).flatMap(([name, ...value]) => [
    html("dt", {}, name),
    html("dd", {}, ...value),
  ]);
  const body = [
    html("ol", { class: "steps" }, ...steps(story)),
    html("dl", { class: "facts" }, ...rows),
  ];
  frame(isReverted ? "refused" : status, [subject, html("span", { class: "badge" }, status)], body);
}

/** @param {Story} story */
function steps(story) {
  const { acceptedAt, block, stamps, status, settledAt } = story;
  /** @param {string} title @param {string} when */
  const step = (title, when, isDone = false) =>
    html(
      "li",
      { class: isDone ? "done" : "" },
      html("strong", {}, title),
      html("span", { class: "quiet" }, when),
    );
  /** @param {number} at */
  const time = (at) =>
    clock(at) + (acceptedAt && at > acceptedAt ? ` · after ${seconds(at - acceptedAt)}` : "");
  /** A block's stamps are when this node learned of each step, which may be much later.
   * @param {string} title @param {boolean} isDone @param {number | null | undefined} at */
  const heard = (title, isDone, at) =>
    step(title, at ? `Heard here ${time(at)}` : isDone ? "Time not kept" : "Not yet", isDone);

  const accepted = step(
    "Accepted by the log",
    acceptedAt ? time(acceptedAt) : "Time not kept",
    true,
  );
  const [proved, committed] = ["Block proved", "Committed by Harrowgate"];
  if (status.status === "unknown")
    return [accepted, ...["In a block", proved, committed].map((title) => step(title, "Unknown"))];
  const verb = status.reason ? "Dropped from" : "Proposed in";
  const place = block === null ? "a block" : `block ${count(block)}`;
  return [
    accepted,
    heard(`${verb} ${place}`, block !== null, stamps?.proposedAt),
    heard(proved, hasEnded(story) || Boolean(stamps?.provedAt), stamps?.provedAt),
    settledAt
      ? step(committed, time(settledAt), true)
      : heard(committed, hasEnded(story), stamps?.finalizedAt),
  ];
}

/** @typedef {[string, ...Child[]]} Fact */

/** @param {string} text */
const code = (text) => html("code", {}, text);

/** @param {Story} story @param {Leg | undefined} searched @returns {Fact[]} */
function facts(story, searched) {
  const { status, sender, nonce, to, value, reverted, legs } = story;
  const isPaid = status.status === "finalized" && !reverted;
  const failed = status.leg && legs[Number(status.leg.index)];
  /** @type {Fact[]} */
  const all = outcome(story, Boolean(searched && failed && failed !== searched));
  all.push(
    ["Hash", code(status.hash)],
    ["Signed by", code(sender), nonce ? ` with nonce ${count(nonce)}` : ""],
  );
  if (value && legs.length === 0) {
    const payee = to ? code(to) : "a new contract";
    all.push([isPaid ? "Sent" : "Asked to send", `${coins(value)} coins to `, payee]);
  }
  for (const leg of legs.toSorted((a, b) => Number(b === searched) - Number(a === searched))) {
    all.push(...legFacts(leg, isPaid));
    if (leg === failed && legs.length > 1)
      all.push(["This leg failed", code(status.reason ?? ""), ` ${status.message}`]);
  }
  return all;
}

/** @param {Story} story @param {boolean} isAnothersFault @returns {Fact[]} */
function outcome(story, isAnothersFault) {
  const { status, reverted, settledBy } = story;
  const nextNonce = count(status.nextNonce ?? 0);
  if (status.status === "unknown")
    return [["Outcome", "Unknown until this node hears from Harrowgate again."]];
  if (status.waitingFor === "nonce")
    return [["Waiting for", `The sender's transaction with nonce ${nextNonce}.`]];
  if (status.waitingFor) return [["Waiting for", "Room for heavy transactions, in a later block."]];
  if (status.reason) {
    const why = isAnothersFault
      ? ["Another leg of its transaction failed, so none of them settles."]
      : [code(status.reason), ` ${status.message}`];
    return [["Reason", ...why, ` It pays no fee. The sender's next nonce was ${nextNonce}.`]];
  }
  if (!reverted) return [];
  if (!hasEnded(story)) return [["So far", "It reverts in a block that is not final."]];
  /** @type {Fact} */
  const revert = ["Outcome", "It ran and reverted, so it pays its fee and moves nothing else."];
  if (!settledBy) return [revert];
  const link = html("a", { href: `#${settledBy}` }, code(settledBy));
  return [revert, ["Already paid", "Another transaction has settled this ID: ", link]];
}

/** @param {Leg} leg @param {boolean} isPaid @returns {Fact[]} */
function legFacts({ kind, id, sender, amount, recipient, allocation }, isPaid) {
  const [name, sum] = [isPaid ? "Paid" : "Asked for", `${coins(amount)} coins to `];
  if (kind === "deposit")
    return [
      ["Deposit ID", code(id)],
      [name, sum, code(sender)],
    ];
  return [
    ["Withdrawal ID", code(id)],
    [name, sum, html("bdi", {}, recipient), ", from allocation ", code(allocation)],
  ];
}
