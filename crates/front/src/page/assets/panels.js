// The verdict, the figures and the three tables.

import { clock, count, empty, html, seconds, short } from "./dom.js";

/** @import { NodeHealth, Overview, Pipeline, Timeline } from "./node.js" */

/** @type {Record<string, string>} */
const CAUSES = {
  transactions: "transactions",
  cut: "the end of the block interval",
  builders: "a builder to seal a block",
  provers: "the oldest block's proof",
  confirmations: "the participants to confirm",
  harrowgate: "Harrowgate, which this node cannot hear",
  log: "the log, which this node cannot hear",
};
const ROLES = {
  ledger: "Harrowgate",
  log: "Log",
  builder: "Builders",
  prover: "Provers",
  verifier: "Verifiers",
  rpc: "RPC",
  front: "Fronts",
};
const BEHIND = "This node lacks blocks that Harrowgate has committed. Try another rpc node.";
const ALONE = "This node reaches no other, so it cannot tell whether the chain is running.";
const NO_COMMIT = "This node has seen no commit since it started.";
const WINDOW_MS = 10_000;
const NAMES_SHOWN = 8;
const REWINDS_SHOWN = 6;

/** The groups that a node can cease to hear, with their replicas' role and their name.
 * @type {Record<string, [string, string] | undefined>} */
const GROUPS = { harrowgate: ["ledger", "Harrowgate"], log: ["log", "the log"] };

/** The first round of the roll call that began after this node had ceased to hear a group.
 * @type {number | undefined} */
let roundAfterSilence;
/** Whose rounds those are. A front may change its rpc node. */
let roundsOf = "";

/** @typedef {[word: string, tone: string, cause: string]} Verdict */

/** @param {Pipeline} pipeline @param {Overview} overview @returns {Verdict} */
export function verdict(pipeline, overview) {
  const [word, tone, cause] = progress(pipeline, overview);
  const alarmed = overview.health?.nodes.filter((node) => node.alarm) ?? [];
  if (alarmed.length === 0) return [word, tone, cause];
  const alarms = alarmed.slice(0, NAMES_SHOWN).map((node) => `${node.name} (${node.alarm})`);
  return ["Alarm", "bad", `On ${alarms.join(", ")}: see \`kestrel status\`. ${word}. ${cause}`];
}

/** @param {Pipeline} pipeline @param {Overview} overview @returns {Verdict} */
function progress(pipeline, overview) {
  const { health, isBehind } = overview;
  const awaited = overview.waitingFor ?? pipeline.waitingFor;
  let cause = `Waiting for ${CAUSES[awaited] ?? awaited}`;
  const unheard = GROUPS[pipeline.waitingFor];
  if (!unheard || roundsOf !== overview.node) roundAfterSilence = undefined;
  roundsOf = overview.node;
  const own = unheard && ownSilence(unheard, overview);
  if (own) return own;
  if (isBehind && !unheard && !health?.missing.length) return ["Behind", "warn", BEHIND];
  if (pipeline.waitingFor === "harrowgate")
    cause += ". The outcomes of open transactions are unknown";
  if (isBehind) cause += `. ${BEHIND}`;
  const problems = health?.problems ?? [];
  if (problems.length) cause = `${problems.join(". ")}: see \`kestrel status\`. ${cause}`;
  if (pipeline.stalled || health?.missing.length) return ["Stalled", "bad", cause];
  if (!health) return ["Checking", "warn", "This node is asking the others how they are."];
  if (pipeline.checking) return ["Checking", "warn", `${NO_COMMIT} ${cause}`];
  if (health.stoodInFor.length) cause += `. Deputies stand in for ${health.stoodInFor.join(", ")}`;
  if (problems.length) return ["Needs attention", "bad", cause];
  return pipeline.busy
    ? ["Busy", "warn", `Turning sends away. ${cause}`]
    : ["Running", "good", cause];
}

/** The verdict of a node that does not hear a group, unless that group is down for everybody.
 * Only news from after the silence began shows that the group is running.
 * @param {[string, string]} group @param {Overview} overview @returns {Verdict | undefined} */
function ownSilence([role, name], { node: ownName, health, peersHearHarrowgate }) {
  // The next round may have begun already.
  if (health) roundAfterSilence ??= health.round + 2;
  const isFresh = health && health.round >= (roundAfterSilence ?? 0);
  const hasLeader = health?.nodes.some((node) => node.role === role && node.leader);
  const silence = `This node cannot hear ${name}`;
  if ((role === "ledger" && peersHearHarrowgate) || (hasLeader && isFresh))
    return ["Cut off", "warn", `${silence}, which is running. Try another rpc node.`];
  if (hasLeader || !health) return ["Checking", "warn", `${silence}, and is asking why.`];
  const isAlone = health.nodes.every((node) => node.name === ownName || node.state === "down");
  return isAlone ? ["Cut off", "warn", ALONE] : undefined;
}

/** @param {Pipeline} pipeline @param {Overview} overview */
export function figures(pipeline, { timeline, floorMs }) {
  const windowMs = Math.max(1, Math.min(WINDOW_MS, timeline.now - timeline.since));
  const lately = `last ${Number((windowMs / 1000).toFixed(1))} s`;
  const recent = timeline.finalized.filter(
    (row) => timeline.now - (row.finalizedAt ?? 0) < windowMs,
  );
  const perSecond = recent.reduce((sum, row) => sum + row.transactions, 0) / (windowMs / 1000);
  const worstMs = Math.max(0, ...recent.map((row) => row.waitMs?.[1] ?? 0));
  /** @param {string} name @param {string} value @param {string} note */
  const figure = (name, value, note) =>
    html(
      "div",
      {},
      html("dt", {}, name),
      html("dd", {}, value),
      html("dd", { class: "quiet" }, note),
    );
  const { deadlines } = pipeline;
  const left = deadlines?.leftMs ? seconds(Number(deadlines.leftMs)) : "–";
  const inFlight = timeline.inFlight.length;
  const nearness = deadlines && [
    figure(
      "Time left to settle",
      pipeline.waitingFor === "harrowgate" ? "Unknown" : left,
      `of ${seconds(Number(deadlines.settleWithinMs))}; late blocks: ${count(deadlines.misses)}`,
    ),
  ];
  return [
    figure("Final block", count(pipeline.head.number), short(pipeline.head.hash)),
    figure(`Worst p99, ${lately}`, worstMs ? seconds(worstMs) : "–", `floor ${seconds(floorMs)}`),
    figure("Final per second", perSecond < 10 ? perSecond.toFixed(1) : count(perSecond), lately),
    figure(
      "Open transactions",
      count(pipeline.openTransactions),
      `${count(inFlight)} ${inFlight === 1 ? "block" : "blocks"} in flight`,
    ),
    figure("Blocks rewound", count(pipeline.blocksDiscarded), "since this node started"),
    ...(nearness ?? []),
  ];
}

/** @param {Overview} overview */
export function nodes({ health }) {
  if (!health) return empty("Asking the nodes…");
  const rows = Object.entries(ROLES).flatMap(([role, title]) => {
    const group = health.nodes.filter((node) => node.role === role);
    return role === "front" && group.length === 0 ? [] : [roleRow(title, group)];
  });
  return html("table", {}, ...rows);
}

/** @param {string} title @param {NodeHealth[]} group */
function roleRow(title, group) {
  const unwell = group.filter((node) => node.state !== "ready" || node.slow);
  const leader = group.find((node) => node.leader);
  /** @param {NodeHealth} node */
  const describe = (node) =>
    `${node.name} ${node.slow ? `slow (${node.slow})` : node.state}`.replaceAll("_", " ");
  const chips = group.map((node) =>
    html("span", { class: `chip ${node.state}`, title: describe(node) }),
  );
  const more = unwell.length > NAMES_SHOWN ? ` and ${unwell.length - NAMES_SHOWN} more` : "";
  return html(
    "tr",
    {},
    html("td", {}, title),
    html(
      "td",
      { class: "grow" },
      html("div", { class: "chips" }, ...chips),
      html(
        "div",
        { class: "trouble" },
        unwell.slice(0, NAMES_SHOWN).map(describe).join(", ") + more,
      ),
    ),
    html("td", { class: "quiet" }, leader ? `${leader.name} leads` : ""),
    html("td", { class: "number" }, `${group.length - unwell.length} of ${group.length}`),
  );
}

/** @param {Timeline} timeline */
export function refusals(timeline) {
  const tallies = Object.entries(timeline.refusals).toSorted(([, a], [, b]) => b.count - a.count);
  if (tallies.length === 0) return empty("No final block has refused anything.");
  const most = Math.max(...tallies.map(([, tally]) => tally.count));
  const rows = tallies.map(([reason, tally]) => {
    const bar = html("div", { class: "bar" });
    bar.style.width = `${(100 * tally.count) / most}%`;
    return html(
      "tr",
      {},
      html("td", { title: tally.message }, html("code", {}, reason)),
      html("td", { class: "grow" }, bar),
      html("td", { class: "number" }, count(tally.count)),
      html(
        "td",
        {},
        html("a", { href: `#${tally.latest}`, "aria-label": `Latest ${reason}` }, "Latest"),
      ),
    );
  });
  return html("table", {}, ...rows);
}

/** @param {Timeline} timeline */
export function rewinds({ discarded }) {
  if (discarded.length === 0) return empty("No block has been rewound.");
  /** @param {string} tag @param {string[]} cells */
  const line = (tag, cells) =>
    html(
      "tr",
      {},
      ...cells.map((cell, index) => html(tag, { class: index > 0 ? "number" : "" }, cell)),
    );
  const rows = discarded
    .slice(-REWINDS_SHOWN)
    .toReversed()
    .map((row) => {
      const at = row.discardedAt ?? 0;
      return line("td", [
        clock(at),
        count(row.number),
        count(row.transactions),
        seconds(at - (row.proposedAt ?? at)),
      ]);
    });
  return html("table", {}, line("th", ["Time", "Block", "Transactions", "Work lost"]), ...rows);
}
