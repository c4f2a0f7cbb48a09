// Building elements and wording numbers. A string only ever becomes a text node or an attribute.

import { site } from "./site.js";

/** @typedef {Node | string} Child */
/** @typedef {Record<string, string | number>} Attributes */

/** @template {Element} T @param {T} element @param {Attributes} attributes @param {Child[]} children */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Attributes} attributes @param {Child[]} children */
export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

/** @param {string} tag @param {Attributes} attributes @param {Child[]} children */
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** Leaves the element alone if nothing changed, so that a selection survives. Otherwise the
 * keyboard's focus moves to the new link of the same name.
 * @param {string} id @param {Child[]} children */
export function show(id, ...children) {
  const element = byId(id);
  const next = fill(/** @type {Element} */ (element.cloneNode()), {}, children);
  if (next.isEqualNode(element)) return;
  const focused = element.querySelector("a:focus");
  element.replaceChildren(...next.childNodes);
  if (!focused) return;
  const links = [...element.querySelectorAll("a")];
  links.find((link) => nameOf(link) === nameOf(focused))?.focus({ preventScroll: true });
}

/** @param {Element} link */
const nameOf = (link) => link.getAttribute("aria-label") ?? link.textContent;

/** @param {string} text */
export const empty = (text) => html("p", { class: "empty" }, text);

/** @param {number | string} value A number, or a hex quantity. */
export const count = (value) => Math.round(Number(value)).toLocaleString("en");

/** @param {number} ms */
export const seconds = (ms) => `${(ms / 1000).toFixed(1)} s`;

/** @param {number} unixMs */
export const clock = (unixMs) =>
  new Date(unixMs).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });

/** @param {string} hash */
export const short = (hash) => `${hash.slice(0, 8)}…${hash.slice(-4)}`;

/** An exact decimal amount, with its currency. @param {string} quantity */
export function coins(quantity) {
  const digits = BigInt(quantity).toString().padStart(19, "0");
  const fraction = digits.slice(-18).replace(/0+$/, "");
  const whole = BigInt(digits.slice(0, -18)).toLocaleString("en");
  return `${whole}${fraction && `.${fraction}`} ${site.currency ?? "coins"}`;
}
