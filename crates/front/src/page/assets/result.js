// The card that shows what a search found.

import { byId, html, show } from "./dom.js";
import { reasonOf } from "./node.js";

/** @import { Child } from "./dom.js" */
/** @typedef {[string, ...Child[]]} Fact */

/** A hash is shown whole. */
const LONGEST_ECHO = 80;

/** @param {string} tone @param {Child[]} title @param {Child[]} body */
export function frame(tone, title, body) {
  byId("story").className = `card wide ${tone}`;
  show(
    "story",
    html("h2", {}, ...title),
    html("a", { href: "#", class: "close" }, "Close"),
    ...body,
  );
}

/** @param {string} query @param {string} text */
export function notice(query, text) {
  const echo = query.length > LONGEST_ECHO ? `${query.slice(0, LONGEST_ECHO)}…` : query;
  frame("", [code(echo)], [html("p", { class: "body" }, text)]);
  show("story-news", text);
}

/** @param {Fact[]} facts */
export const factList = (facts) =>
  html(
    "dl",
    { class: "facts" },
    ...facts.flatMap(([name, ...value]) => [html("dt", {}, name), html("dd", {}, ...value)]),
  );

/** @param {string} text */
export const code = (text) => html("code", {}, text);

/** A link that searches for `query`. @param {string} query @param {Child} label */
export const link = (query, label = code(query)) => html("a", { href: `#${query}` }, label);

/** @param {unknown} error */
export const cannotTell = (error) =>
  `This node cannot tell: ${reasonOf(error).replace(/^cannot tell: /, "")}`;
