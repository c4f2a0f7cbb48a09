// The state machine of both packages: one file of cases, and a search that each planted mistake fails.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import * as machine from "../../clients/typescript/src/machine.ts";
import type { Event, State } from "../../clients/typescript/src/machine.ts";
import { SETTLED, type Start, search } from "./search.ts";

type Run = [Start, Event[]];
const SOURCE = "clients/typescript/src";
const seeds = (count: number) => Array.from({ length: count }, (_, seed) => seed);
const SEEDS = seeds(Number(process.env.SEEDS ?? 20_000));
/** Drops what is absent, which the two languages write differently. */
const plain = (it: unknown) => JSON.parse(JSON.stringify(it, (_, value) => value ?? undefined));

/** Each gives the states that follow each run's events. */
const PACKAGES: Record<string, (runs: Run[]) => State[][]> = {
  TypeScript: (runs) =>
    runs.map(([start, events]) => {
      let state =
        start === "settle" ? machine.settling(SETTLED) : machine.paying(start === "renew");
      return events.map((event) => plain((state = machine.step(state, event))));
    }),
  Python(runs) {
    const options = { input: JSON.stringify(runs), maxBuffer: 1 << 28, encoding: "utf8" } as const;
    return plain(JSON.parse(execFileSync("python", ["tests/clients/python_machine.py"], options)));
  },
};

const cases: { name: string; start: Start; steps: [Event, Partial<State>][] }[] = JSON.parse(
  readFileSync("tests/clients/machine.json", "utf8"),
);
for (const [language, statesOf] of Object.entries(PACKAGES)) {
  const runs = statesOf(cases.map(({ start, steps }) => [start, steps.map(([event]) => event)]));
  for (const [index, { name, steps }] of cases.entries()) {
    test(`${language}: ${name}`, () => {
      const expected = runs[index].map((state, at) => plain({ ...state, ...steps[at][1] }));
      assert.deepEqual([runs[index].length, runs[index]], [steps.length, expected]);
    });
  }
}

test("no seed pays twice, gives a wrong verdict, or gives none once the faults end", () => {
  SEEDS.forEach((seed) => search(machine, seed));
});

test("the Python machine takes the same steps in the search", () => {
  const runs = seeds(500).flatMap((seed) => search(machine, seed));
  assert.deepEqual(PACKAGES.Python(runs), PACKAGES.TypeScript(runs));
});

const WRONG = /a verdict is wrong|a verdict has changed|paid twice/;
const [STUCK, SPENT] = [/no verdict came/, /a good ID is spent/];
/** The text of `machine.ts` to replace, what replaces it, and what the search must then find. */
const MISTAKES: Record<string, [string, string, RegExp]> = {
  "any rejection lasts": ["LASTING.has(event.reason)", "true", WRONG],
  "no rejection lasts": ["LASTING.has(event.reason)", "false", STUCK],
  "a provisional result counts": ['status !== "finalized"', "!result", WRONG],
  "a provisional refusal counts": ['status === "refused"', 'status.startsWith("refus")', WRONG],
  "a revert is paid": ['result === "success"', "true", WRONG],
  "an unknown hash never runs": [
    'if (!event.status) return { ...state, action: "send" }',
    'if (!event.status) return conclude(state, { reason: "nonce_used" })',
    WRONG,
  ],
  "what a recovery has lost is not sent again": [
    "if (!event.status) return {",
    'if (!event.status && action === "wait") return state; if (!event.status) return {',
    STUCK,
  ],
  "a payment that is slow has failed": [
    "return giveUp(state);",
    'return entry?.hash && action === "wait" ? conclude(state, { reason: "nonce_used" }) : giveUp(state);',
    WRONG,
  ],
  "no status is read until a send is answered": ['"send" ? "look"', '"send" ? "send"', STUCK],
  "nothing is sent until a status is read": [
    'return { ...state, action: action === "send"',
    'return { ...state, action: action === "look" ? "look" : action === "send"',
    STUCK,
  ],
  "an attempt is sent unsaved": [
    'return { ...state, action: "save", entry: event.entry }',
    "return follow(state, event.entry)",
    WRONG,
  ],
  "saved attempts are ignored": ["return entry ? follow", "return false ? follow", WRONG],
  "another process's record is ignored": [
    "follow(next, event.entry,",
    "follow(next, entry,",
    WRONG,
  ],
  "an ending is not saved": ['"save", entry, fresh', '"end", entry, fresh', WRONG],
  "nothing is signed again": ["PASSING.has(reason)", "false", SPENT],
  "an expired payment is signed again": ["state.renews &&", "", /after it has expired/],
  "an attempt that never arrived ends its ID": [
    'signAgain(state, "expired")',
    'conclude(state, { reason: "expired" })',
    SPENT,
  ],
  "a slow clock ends an ID": [
    "if (state.fresh && !state.delayed)",
    'if (state.fresh) return conclude(state, { reason: "expired" }); if (false)',
    SPENT,
  ],
};

for (const [mistake, [right, wrong, finding]] of Object.entries(MISTAKES)) {
  test(`the search finds it if ${mistake}`, async (t) => {
    const folder = mkdtempSync(join(tmpdir(), "kestrel-"));
    t.after(() => rmSync(folder, { recursive: true }));
    const parts = readFileSync(join(SOURCE, "machine.ts"), "utf8").split(right);
    assert.equal(parts.length, 2);
    writeFileSync(join(folder, "machine.mts"), parts.join(wrong));
    cpSync(join(SOURCE, "reasons.ts"), join(folder, "reasons.ts"));
    const planted = await import(join(folder, "machine.mts"));
    const isFound = (seed: number) => {
      try {
        return !search(planted, seed);
      } catch (error) {
        return finding.test((error as Error).message);
      }
    };
    const seed = SEEDS.find(isFound);
    assert.notEqual(seed, undefined);
    t.diagnostic(`seed ${seed}`);
  });
}
