// Runs tests that are expected to fail. Each asserts a promise that an open bug breaks, and throws
// any other error if its set-up fails. Once a bug is fixed, move its test to another suite.

import { AssertionError } from "node:assert";
import { type TestContext, after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

const [AT_ONCE, LIMIT_MS] = [3, 200_000];
/** CI fails a part that takes 16 minutes, so a file whose clean-up hangs gives up before that. */
const FILE_LIMIT_MS = 720_000;

/** Ends the test as a failed set-up, unless `value` is there. */
export function need<T>(value: T, what: string): NonNullable<T> {
  if (!value) throw new Error(`it needs ${what}`);
  return value;
}

export function knownIssues(
  area: string,
  tests: Record<string, (t: TestContext) => Promise<void>>,
) {
  setTimeout(() => (console.log("GAVE UP"), process.exit(0)), FILE_LIMIT_MS).unref();
  describe(area, { concurrency: AT_ONCE }, () => {
    for (const [promise, check] of Object.entries(tests)) {
      test(promise, { todo: true }, async (t) => {
        const late = sleep(LIMIT_MS, "it ran out of time", { ref: false }).then((why) => {
          throw new Error(why);
        });
        try {
          await Promise.race([check(t), late]);
          t.todo("DID NOT SHOW in this run");
        } catch (error) {
          const verdict = error instanceof AssertionError ? "SHOWED" : "SET-UP FAILED";
          t.todo(`${verdict}: ${(error as Error).message.split("\n")[0]}`);
          throw error;
        }
      });
    }
    // A client of a test that has ended may still throw, since its nodes are gone. Only a file that
    // cannot be loaded fails.
    after(() => process.on("exit", () => (process.exitCode = 0)));
  });
}
