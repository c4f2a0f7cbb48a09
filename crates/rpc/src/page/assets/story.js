// One transaction's story. The address bar holds the query, so a story can be linked to.

import { byId, clock, coins, count, html, seconds, show } from "./dom.js";
import { call, reasonOf } from "./node.js";

/** @import { Child } from "./dom.js" */
/** @import { Leg, Story } from "./node.js" */

const POLL_MS = 500;
/** For a search that only a new transaction, or the node's return, can change. */
const SLOW_POLL_MS = 2000;
const NOT_FOUND =
  "The log has no transaction with this hash, and none has asked for a leg with this ID.";

/** Rises with each search, so that an earlier one stops. */
let latestSearch = 0;

/** Tells the story of `query`, and keeps it fresh until it has ended. @param {string} query */
export async function follow(query) {
  const search = ++latestSearch;
  byId("story").hidden = query === "";
  const digits = /^(?:0x)?([0-9a-f]{64})$/i.exec(query)?.[1];
  if (!digits) return notice(query, "A hash or an ID is 0x and 64 hex digits.");
  notice(query, "Searching…");
  const id = `0x${digits.toLowerCase()}`;
  let shown = "";
  while (search === latestSearch) {
    // Another transaction may take over a leg's ID, so the query is asked again, and not the hash.
    const story = await call("kestrel_getStory", id).catch(reasonOf);
    if (search !== latestSearch) return;
    // Drawing the same again would clear the reader's selection.
    if (shown !== JSON.stringify(story)) {
      shown = JSON.stringify(story);
      if (typeof story === "string") notice(query, `This node cannot tell: ${story}`);
      else if (story) tell(story);
      else notice(query, NOT_FOUND);
    }
    const isFound = typeof story !== "string" && story !== null;
    if (isFound && isLastWord(story, id)) return;
    const pauseMs = isFound && !hasEnded(story) ? POLL_MS : SLOW_POLL_MS;
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

/** A hash ends once. A leg that was refused or reverted can be signed again, until it settles.
 * @param {Story} story @param {string} id */
const isLastWord = (story, id) =>
  story.status.hash === id
    ? hasEnded(story)
    : story.status.status === "finalized" && !story.reverted;

/** @param {Story} story */
const hasEnded = ({ status }) => ["finalized", "refused"].includes(status.status);

/** @param {string} tone @param {Child[]} title @param {Child[]} body */
function frame(tone, title, body) {
  byId("story").className = `card wide ${tone}`;
  show("story", html("h2", {}, ...title), html("a", { href: "#" }, "Close"), ...body);
}

/** @param {string} query @param {string} text */
const notice = (query, text) =>
  frame("", [html("code", {}, query)], [html("p", { class: "body" }, text)]);

/** @param {Story} story */
function tell(story) {
  const isReverted = story.reverted && story.status.status === "finalized";
  const status = isReverted ? "reverted" : story.status.status;
  const subject =
    { withdrawal: "Withdrawal", deposit: "Deposit" }[story.legs[0]?.kind ?? ""] ?? "Transaction";
  const rows = facts(story).flatMap(([name, ...value]) => [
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
  const { acceptedAt, block, stamps, status } = story;
  /** @param {string} title @param {boolean} isDone @param {number | null | undefined} at */
  const step = (title, isDone, at) => {
    const after = at && acceptedAt && at > acceptedAt ? ` · after ${seconds(at - acceptedAt)}` : "";
    const when = at ? clock(at) + after : isDone ? "Time not kept" : "Not yet";
    return html(
      "li",
      { class: isDone ? "done" : "" },
      html("strong", {}, title),
      html("span", { class: "quiet" }, when),
    );
  };
  const verb = status.reason ? "Dropped from" : "Proposed in";
  return [
    step("Accepted by the log", true, acceptedAt),
    step(
      `${verb} ${block === null ? "a block" : `block ${count(block)}`}`,
      block !== null,
      stamps?.proposedAt,
    ),
    step("Block proved", hasEnded(story) || Boolean(stamps?.provedAt), stamps?.provedAt),
    step("Committed by Harrowgate", hasEnded(story), stamps?.finalizedAt),
  ];
}

/** @typedef {[string, ...Child[]]} Fact */

/** @param {string} text */
const code = (text) => html("code", {}, text);

/** @param {Story} story @returns {Fact[]} */
function facts({ status, sender, nonce, to, value, reverted, legs }) {
  /** @type {Fact[]} */
  const all = [];
  if (status.reason) {
    const advice = `It pays no fee. The sender's next nonce was ${count(status.nextNonce ?? 0)}.`;
    all.push(["Reason", code(status.reason), ` ${status.message} ${advice}`]);
  }
  if (status.status === "unknown")
    all.push(["Outcome", "Unknown until this node hears from Harrowgate again."]);
  if (reverted)
    all.push(["Outcome", "It ran and reverted, so it pays its fee and moves nothing else."]);
  all.push(
    ["Hash", code(status.hash)],
    ["From", code(sender), nonce ? ` with nonce ${count(nonce)}` : ""],
  );
  if (value && legs.length === 0)
    all.push(["Sends", `${coins(value)} coins to `, to ? code(to) : "a new contract"]);
  return [...all, ...legs.flatMap(legFacts)];
}

/** @param {Leg} leg @returns {Fact[]} */
function legFacts({ kind, id, amount, recipient, allocation }) {
  if (kind === "deposit")
    return [
      ["Deposit ID", code(id)],
      ["Claims", `${coins(amount)} coins`],
    ];
  return [
    ["Withdrawal ID", code(id)],
    [
      "Terms",
      `${coins(amount)} coins to `,
      html("bdi", {}, recipient),
      ", from allocation ",
      code(allocation),
    ],
  ];
}
