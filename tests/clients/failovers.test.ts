// Payers that fail over to old copies of their store: a search that each planted mistake fails.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Nonces } from "../../clients/typescript/src/nonces.ts";
import { ADDRESS, load, searchFailovers } from "./failovers.ts";

const SOURCE = "clients/typescript/src";
const SEEDS = process.env.SEEDS ?? "2000";

function search(folder: string, finding = "") {
  const args = ["--import", "tsx", "tests/clients/search-failovers.ts", folder, SEEDS, finding];
  return execFileSync("node", args, { encoding: "utf8" });
}

test("no seed pays twice, gives a wrong verdict, or gives none on the true store", () => {
  assert.equal(search(SOURCE), "");
});

interface Call {
  name: string;
  args: unknown[];
  questions: unknown[];
  answers: unknown[];
  result?: unknown;
}

test("the Python rules for nonces ask and answer the same in the search", async (t) => {
  /** Each payer's calls, up to the first two that overlap. */
  const payers = new Map<Nonces, { calls: Call[]; running?: Call; hasOverlapped?: boolean }>();
  for (const name of ["maySign", "mayEnd", "check", "save"] as const) {
    const method: (...args: any[]) => Promise<unknown> = Nonces.prototype[name];
    t.after(() => Object.assign(Nonces.prototype, { [name]: method }));
    async function recording(this: any, ...args: any[]) {
      if (!payers.has(this)) payers.set(this, { calls: [] });
      const payer = payers.get(this)!;
      if (args[1].isNoted) return method.apply(this, args);
      if ((payer.hasOverlapped ||= Boolean(payer.running))) return method.apply(this, args);
      const call: Call = (payer.running = { name, args: [...args], questions: [], answers: [] });
      const noting = (ask: (...question: unknown[]) => unknown) =>
        Object.assign(
          async (...question: unknown[]) => {
            const answer = await ask(...question);
            return (call.questions.push(question), call.answers.push(answer), answer);
          },
          { isNoted: true },
        );
      const { store } = this;
      this.store = {
        get: noting(store.get),
        add: noting(store.add),
        identity: noting(store.identity),
      };
      if (name !== "save") args[1] = noting(args[1]);
      try {
        return (call.result = await method.apply(this, args));
      } catch (error) {
        call.result = (error as Error).name;
        throw error;
      } finally {
        [this.store, payer.running] = [store, undefined];
        if (!payer.hasOverlapped) payer.calls.push(call);
      }
    }
    Object.assign(Nonces.prototype, { [name]: recording });
  }
  const kestrel = await load(SOURCE);
  for (let seed = 0; seed < 200; seed++) await searchFailovers(kestrel, seed);

  const runs = [...payers.values()].map(({ calls }) => calls);
  const kinds = new Set(runs.flat().map(({ name, result }) => `${name} ${result}`));
  assert.ok(["true", "false", "StoreIsBehind"].every((it) => kinds.has(`mayEnd ${it}`)));
  const options = { input: JSON.stringify(runs), maxBuffer: 1 << 28, encoding: "utf8" } as const;
  const printed = execFileSync("python", ["tests/clients/python_nonces.py", ADDRESS], options);
  const ends = (calls: Call[]) =>
    calls.map(({ questions, result = null }) => ({ questions, result }));
  assert.deepEqual(JSON.parse(printed), runs.map(ends));
});

const [WRONG, STUCK] = [/a verdict is wrong|paid twice/, /no verdict came/];
/** The file, its text to replace, what replaces that, and what the search must then find. */
const MISTAKES: Record<string, [string, string, string, RegExp]> = {
  "a new payer signs behind an open nonce": ["nonces", "(this.#known >= look.nonce &&", "(", WRONG],
  "it signs below the bound": ["nonces", "this.#bound <= look.nonce + 1", "true", WRONG],
  "a refusal is ignored": ["nonces", "!gap && !recovery", "!recovery", WRONG],
  "a recovery is ignored": ["nonces", "!gap && !recovery", "!gap", WRONG],
  "an open gap is waited out by the clock": ["nonces", '(gap === "open")', "(false)", WRONG],
  "a second refusal starts no new wait": ["nonces", "${nonce} ${gap}", "${nonce}", WRONG],
  "a second recovery starts no new wait": ["nonces", " ${recovery}${gap", " ${gap", WRONG],
  "no wait outlasts its program": ["nonces", "askedMs >= seenMs + withinMs", "false", STUCK],
  "an attempt vouches for every earlier nonce": ["nonces", "? known :", "? nonce :", WRONG],
  "a copy vouches for what its original had": [
    "nonces",
    "identity === this.#identity",
    "true",
    WRONG,
  ],
  "a nonce's record stands for its attempt": ["nonces", "?.includes(hash)", " || 1", WRONG],
  "a refused attempt has its nonce": ["nonces", " || FREE.includes(found.status)", "", STUCK],
  "a failure is not withheld": ["payer", "quietMs && nonces", "false", WRONG],
  "it is withheld by the clock alone": [
    "nonces",
    "isQuiet && this.#known",
    "isQuiet && 1e9",
    WRONG,
  ],
  "it is not withheld at an open gap": ["nonces", 'look.gap !== "open" && ', "", WRONG],
  "it is withheld anew at each start": ["nonces", "look.askedMs >= quietMs", "false", STUCK],
};

for (const [mistake, [name, right, wrong, finding]] of Object.entries(MISTAKES)) {
  test(`the search finds it if ${mistake}`, (t) => {
    // The package's own imports are found only inside the repository.
    mkdirSync("target", { recursive: true });
    const folder = mkdtempSync("target/planted-");
    t.after(() => rmSync(folder, { recursive: true }));
    cpSync(SOURCE, folder, { recursive: true });
    const parts = readFileSync(join(SOURCE, `${name}.ts`), "utf8").split(right);
    assert.equal(parts.length, 2);
    writeFileSync(join(folder, `${name}.ts`), parts.join(wrong));
    const failure = search(folder, finding.source);
    assert.match(failure, finding);
    t.diagnostic(failure.split("\n")[0]);
  });
}
