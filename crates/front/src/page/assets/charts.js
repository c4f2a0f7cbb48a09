// The two charts: blocks on their way to final, and how long transactions waited.

import { count, empty, seconds, svg } from "./dom.js";

/** @import { Overview, Row } from "./node.js" */

const ROW_PX = 21;
const ROWS = 14;
const LEAST_FINAL_ROWS = 3;
/** A narrower chart has no room for its bars, and shows only the numbers. */
const WIDE_PX = 760;
const LATENCY_SPAN_MS = 300_000;

/** @param {number} x @param {number} y @param {string} anchor @param {string} text */
const label = (x, y, anchor, text, style = "") =>
  svg("text", { x, y, "text-anchor": anchor, class: style }, text);

/** Round values from 0 to `span`, about `wanted` of them. @param {number} span @param {number} wanted */
function ticks(span, wanted) {
  const power = 10 ** Math.floor(Math.log10(span / wanted));
  const step = power * ([1, 2, 5].find((factor) => factor * power * wanted >= span) ?? 10);
  return Array.from({ length: Math.floor(span / step) + 1 }, (_, index) => index * step);
}

/** @param {number} ms */
const ago = (ms) => (ms === 0 ? "now" : `−${ms / 1000} s`);

/** One bar for each block, newest first, on a time axis that ends now.
 * @param {Overview} overview @param {number} available The width, in pixels. */
export function pipelineChart({ timeline, floorMs }, available) {
  const { now, inFlight, finalized, discarded } = timeline;
  // The oldest blocks in flight are the ones that the chain is waiting for.
  const open = inFlight.slice(0, ROWS - LEAST_FINAL_ROWS);
  const final = finalized
    .slice(open.length - ROWS)
    .filter((row) => row === finalized.at(-1) || now - (row.finalizedAt ?? 0) < 8 * floorMs);
  const rewound = discarded.filter((row) => now - (row.discardedAt ?? 0) < floorMs).slice(-3);
  const rows = [...final, ...rewound, ...open]
    .toSorted((a, b) => b.number - a.number)
    .slice(0, ROWS);
  if (rows.length === 0) return empty("No block yet.");

  const [width, hasBars] = [available, available >= WIDE_PX];
  const [left, right, bottom] = [160, width - 250, (rows.length + 1) * ROW_PX];
  const oldest = Math.min(
    now - floorMs,
    ...rows.map((row) => row.openedAt ?? row.proposedAt ?? now),
  );
  const spanMs = Math.min(Math.ceil(((now - oldest) / floorMs) * 2) / 2, 8) * floorMs;
  /** @param {number} at */
  const x = (at) => right - Math.min(1, Math.max(0, (now - at) / spanMs)) * (right - left);
  const columns = { transactions: width - 110, legs: width - 60, refusals: width };
  const hidden = inFlight.length - open.length;
  return svg(
    "svg",
    { width, height: bottom + 22, role: "img", "aria-label": "Blocks from filling to final" },
    label(0, 8, "start", hidden > 0 ? `${hidden} newer not shown` : "Block"),
    label(columns.transactions, 8, "end", "Transactions"),
    label(columns.legs, 8, "end", "Legs"),
    label(columns.refusals, 8, "end", "Refused"),
    ...(hasBars ? ticks(spanMs, width / 160) : []).flatMap((ms) => [
      svg("line", { x1: x(now - ms), x2: x(now - ms), y1: ROW_PX - 2, y2: bottom + 2 }),
      label(x(now - ms), bottom + 14, "middle", ago(ms)),
    ]),
    ...rows.map((row, index) => {
      const y = (index + 1.5) * ROW_PX;
      const [stage, tone] = stageOf(row);
      return svg(
        "g",
        { class: row.finalizedAt ? "block settled" : "block" },
        svg("title", {}, row.hash),
        label(0, y, "start", count(row.number), "strong"),
        label(72, y, "start", stage, `toned ${tone}`),
        ...(hasBars ? bar(row, now, x, y) : []),
        label(columns.transactions, y, "end", count(row.transactions), "strong"),
        label(columns.legs, y, "end", count(row.legs)),
        label(columns.refusals, y, "end", count(row.refusals)),
      );
    }),
  );
}

/** A block's stage in words, and its colour. @param {Row} row @returns {[string, string]} */
function stageOf(row) {
  if (row.discardedAt) return ["Rewound", "discarded"];
  if (row.finalizedAt) return ["Final", "final"];
  if (row.stage === "proved") return ["Confirming", "confirming"];
  return [row.stage === "proving" ? "Proving" : "Proposed", "proving"];
}

/** @param {Row} row @param {number} now @param {(at: number) => number} x @param {number} y */
function bar(row, now, x, y) {
  const end = row.discardedAt ?? row.finalizedAt ?? now;
  const proposed = row.proposedAt ?? row.openedAt ?? end;
  // A node that has restarted knows that a block is proved, but not since when.
  const proved = row.provedAt ?? (row.stage === "proved" ? proposed : end);
  /** @param {string} tone @param {number} from @param {number} to */
  const part = (tone, from, to) =>
    svg("rect", {
      class: tone,
      x: x(from),
      y: y - 6,
      width: Math.max(0, x(to) - x(from) - 1),
      height: 12,
      rx: 3,
    });
  return [
    part("filling", row.openedAt ?? proposed, proposed),
    part(row.discardedAt ? "discarded" : "proving", proposed, proved),
    part(row.discardedAt ? "discarded" : "confirming", proved, end),
    ...(row.finalizedAt ? [svg("circle", { class: "final", cx: x(end), cy: y, r: 5 })] : []),
  ];
}

/** Each final block's median and p99, against the floor. @param {Overview} overview @param {number} width */
export function latencyChart({ timeline, floorMs }, width) {
  const points = timeline.finalized
    .flatMap(({ waitMs, finalizedAt }) =>
      waitMs && finalizedAt ? [{ age: timeline.now - finalizedAt, waitMs }] : [],
    )
    .filter(({ age }) => age < LATENCY_SPAN_MS);
  if (points.length === 0) {
    const lately = seconds(Math.min(LATENCY_SPAN_MS, timeline.now - timeline.since));
    return empty(
      `No transaction was finalized in the last ${lately}. The floor is ${seconds(floorMs)}.`,
    );
  }

  const [left, right, top, bottom] = [44, width - 16, 10, 178];
  const spanMs = Math.max(10_000, ...points.map(({ age }) => age));
  const highest = 1.2 * Math.max(floorMs, ...points.map(({ waitMs }) => waitMs[1]));
  /** @param {number} age */
  const x = (age) => right - (age / spanMs) * (right - left);
  /** @param {number} ms */
  const y = (ms) => bottom - (ms / highest) * (bottom - top);
  /** @param {0 | 1} which */
  const path = (which) => points.map(({ age, waitMs }) => `${x(age)},${y(waitMs[which])}`);
  return svg(
    "svg",
    { width, height: bottom + 22, role: "img", "aria-label": "Time from accepted to final" },
    ...ticks(highest, 5).flatMap((ms) => [
      svg("line", { x1: left, x2: right, y1: y(ms), y2: y(ms) }),
      label(left - 8, y(ms), "end", `${ms / 1000} s`),
    ]),
    ...ticks(spanMs, width / 120).map((ms) => label(x(ms), bottom + 14, "middle", ago(ms))),
    svg("polygon", { points: [...path(1), ...path(0).toReversed()].join(" ") }),
    svg("line", { class: "floor", x1: left, x2: right, y1: y(floorMs), y2: y(floorMs) }),
    svg("polyline", { class: "p50", points: path(0).join(" ") }),
    svg("polyline", { class: "p99", points: path(1).join(" ") }),
    ...points
      .slice(-1)
      .map(({ age, waitMs }) =>
        svg("circle", { class: "p99", cx: x(age), cy: y(waitMs[1]), r: 4 }),
      ),
  );
}
