// A search, and one transaction's story. The address bar holds the query, so it can be linked to.

import { byId, clock, coins, count, html, seconds, show } from "./dom.js";
import { hasWrongChecksum, lookUpBlock, lookUpWallet } from "./lookups.js";
import { call, recovery, setback } from "./node.js";
import { cannotTell, code, factList, frame, link, notice } from "./result.js";

/** @import { Fact } from "./result.js" */
/** @import { Leg, Story } from "./node.js" */

const POLL_MS = 500;
/** For a search that only a new transaction, or the node's return, can change. */
const SLOW_POLL_MS = 2000;
const NOT_FOUND =
  "The log has no transaction with this hash, no leg with this ID is known, and no finalized block has it. A contract's call that reverted leaves no trace of its legs.";
const WHAT_TO_TRY =
  "Check the digits, or search for the wallet's address. A send that was rejected is kept nowhere, so look at the error that its wallet got. A withdrawal is found by its ID, and not by its reference. A deposit appears once it is claimed, and until then only its bank can show it.";
const USAGE =
  "A hash or an ID is 0x and 64 hex digits, an address is 0x and 40, and a block's number is decimal.";
const NO_BLOCK = "No block with this number is finalized, as far as this node has heard.";
const MISTYPED = "This address does not match the checksum in its capitals, so it may be mistyped.";

/** Rises with each search, so that an earlier one stops. */
let latestSearch = 0;

/** Shows what `query` names. @param {string} query */
export async function follow(query) {
  const search = ++latestSearch;
  const digits = /^(?:0x)?([0-9a-f]{64}|[0-9a-f]{40})$/i.exec(query)?.[1].toLowerCase();
  const number = /^\d{1,15}$/.exec(query.replaceAll(",", ""))?.[0];
  notice(query, digits || number ? "Searching…" : USAGE);
  byId("story").hidden = false;
  byId("story").focus({ preventScroll: true });
  if (digits?.length === 64) return followStory(search, query, `0x${digits}`);
  if (digits) {
    const lookUp = async () =>
      (await hasWrongChecksum(query.slice(-40)))
        ? () => notice(query, MISTYPED)
        : lookUpWallet(`0x${digits}`);
    return untilFound(search, query, lookUp);
  }
  if (number) return untilFound(search, query, () => lookUpBlock(number));
}

/** @param {number} search @param {string} query @param {() => Promise<(() => void) | null>} lookUp */
async function untilFound(search, query, lookUp) {
  for (let shown = ""; search === latestSearch; await pause(SLOW_POLL_MS)) {
    const found = (await lookUp().catch(cannotTell)) ?? NO_BLOCK;
    if (search !== latestSearch) return;
    if (typeof found === "function") return found();
    if (found !== shown) notice(query, (shown = found));
  }
}

/** Keeps a story fresh until the next search.
 * @param {number} search @param {string} query @param {string} id */
async function followStory(search, query, id) {
  let shown = "";
  while (search === latestSearch) {
    const askedIn = recovery;
    // Another transaction may take over a leg's ID, so the query is asked again, and not the hash.
    const finding = call("kestrel_getStory", id).then(async (it) => it ?? (await lookUpBlock(id)));
    const story = await finding.then((it) => it ?? notFound(), cannotTell);
    if (search !== latestSearch) return;
    if (typeof story === "function") return story();
    const isFound = typeof story !== "string";
    // Drawing the same again would clear the reader's selection.
    if (shown !== JSON.stringify(story)) {
      shown = JSON.stringify(story);
      if (isFound) tell(story, id);
      else notice(query, story);
    }
    const isOver = isFound && isLastWord(story, id);
    // Only a restore or a forced recovery can change the last word.
    do await pause(isFound && !hasEnded(story) ? POLL_MS : SLOW_POLL_MS);
    while (isOver && hasNothingNew(search, askedIn));
  }
}

export function close() {
  latestSearch++;
  byId("story").hidden = true;
  show("story-news");
}

const notFound = () =>
  [NOT_FOUND, setback() && `${setback()} That may have undone it.`, WHAT_TO_TRY].join(" ");

/** @param {number} ms */
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** @param {number} search @param {number} askedIn */
const hasNothingNew = (search, askedIn) => search === latestSearch && askedIn === recovery;

/** A hash ends once. A leg that was refused or reverted can be signed again, until it settles.
 * @param {Story} story @param {string} id */
function isLastWord(story, id) {
  const { status, legs, settledAt } = story;
  // The node may have been unable to ask Harrowgate for the time.
  if (isPaid(story)) return legs.length === 0 || settledAt !== undefined;
  return status.hash === id && hasEnded(story) && legs.every((leg) => leg.settledBy);
}

/** @param {Story} story */
const isPaid = ({ status, reverted }) => status.status === "finalized" && !reverted;

/** @param {Story} story */
const hasEnded = ({ status }) => ["finalized", "refused"].includes(status.status);

/** @param {Story} story @param {string} id What was searched for. */
function tell(story, id) {
  const isReverted = story.reverted && story.status.status === "finalized";
  const status = isReverted ? "reverted" : story.status.status;
  const searched = story.legs.find((leg) => leg.id === id);
  const kinds = new Set((searched ? [searched] : story.legs).map((leg) => leg.kind));
  const subject =
    { withdrawal: "Withdrawal", deposit: "Deposit" }[[...kinds].join()] ?? "Transaction";
  const body = [html("ol", { class: "steps" }, ...steps(story)), factList(facts(story, searched))];
  frame(isReverted ? "refused" : status, [subject, html("span", { class: "badge" }, status)], body);
  show("story-news", `${subject} ${status}`);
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
  const isRefused = status.reason || status.status === "expired";
  const failure = isRefused ? "Refusal" : story.reverted && status.status !== "unknown" && "Revert";
  const proved = "Block proved";
  const committed = failure ? `${failure} made final` : "Committed by Harrowgate";
  if (status.status === "unknown")
    return [accepted, ...["In a block", proved, committed].map((title) => step(title, "Unknown"))];
  const verb = isRefused ? "Dropped from" : "Proposed in";
  const place = block === null ? "a block" : `block ${count(block)}`;
  return [
    accepted,
    heard(`${verb} ${place}`, block !== null, stamps?.proposedAt),
    heard(proved, hasEnded(story) || story.proved, stamps?.provedAt),
    settledAt
      ? step(committed, time(settledAt), true)
      : heard(committed, hasEnded(story), stamps?.finalizedAt),
  ];
}

/** @param {Story} story @param {Leg | undefined} searched @returns {Fact[]} */
function facts(story, searched) {
  const { status, sender, nonce, to, value, legs } = story;
  const failed = status.leg && legs[Number(status.leg.index)];
  /** @type {Fact[]} */
  const all = outcome(story, Boolean(searched && failed && failed !== searched));
  all.push(
    ["Hash", code(status.hash)],
    ["Signed by", link(sender), nonce ? ` with nonce ${count(nonce)}` : ""],
  );
  if (hasEnded(story) && story.block !== null)
    all.push(["Block", link(`${story.block}`, count(story.block))]);
  if (status.finalBy) all.push(["Deadline", clock(Number(status.finalBy))]);
  if (value && legs.length === 0) {
    const payee = to ? link(to) : "a new contract";
    all.push([isPaid(story) ? "Sent" : "Asked to send", `${coins(value)} to `, payee]);
  }
  for (const leg of legs.toSorted((a, b) => Number(b === searched) - Number(a === searched))) {
    all.push(...legFacts(leg, story));
    if (leg === failed && legs.length > 1)
      all.push(["This leg failed", code(status.reason ?? ""), ` ${status.message}`]);
  }
  return all;
}

/** @param {Story} story @param {boolean} isAnothersFault @returns {Fact[]} */
function outcome(story, isAnothersFault) {
  const { status, reverted } = story;
  const nextNonce = count(status.nextNonce ?? 0);
  if (status.status === "unknown")
    return [["Outcome", "Unknown until this node hears from Harrowgate again."]];
  if (status.status === "expired")
    return [["Outcome", "It was not final by its deadline, so it can never run, and pays no fee."]];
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
  return [["Outcome", "It ran and reverted, so it pays its fee and moves nothing else."]];
}

/** @param {Leg} leg @param {Story} story @returns {Fact[]} */
function legFacts(leg, story) {
  /** @type {Fact[]} */
  const all = [[leg.kind === "deposit" ? "Deposit ID" : "Withdrawal ID", code(leg.id)]];
  if ("amount" in leg) {
    const payee =
      leg.kind === "deposit"
        ? [code(leg.sender)]
        : [html("bdi", {}, leg.recipient), ", from allocation ", code(leg.allocation)];
    all.push([isPaid(story) ? "Paid" : "Asked for", `${coins(leg.amount)} to `, ...payee]);
  }
  if (leg.settledBy) {
    all.push(["Already paid", "Another transaction has settled this ID: ", link(leg.settledBy)]);
  } else if (hasEnded(story) && !isPaid(story)) {
    const text =
      leg.settledBy === null
        ? "No transaction has settled this ID so far."
        : "It is not known here whether another transaction has settled this ID.";
    all.push(["Other attempts", text]);
  }
  return all;
}
