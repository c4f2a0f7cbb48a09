// Timers, a clock and chance that follow from a seed, so that a search can run the packages as they are.

import { setImmediate } from "node:timers/promises";

/** Mulberry32 */
export const randomFrom = (seed: number) => () => {
  let bits = (seed = (seed + 0x6d2b79f5) | 0);
  bits = Math.imul(bits ^ (bits >>> 15), bits | 1);
  bits ^= bits + Math.imul(bits ^ (bits >>> 7), bits | 61);
  return ((bits ^ (bits >>> 14)) >>> 0) / 2 ** 32;
};

export const delay = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));

/** Runs `work`, and skips to the next timer whenever nothing else is left to do. */
export async function inVirtualTime<T>(seed: number, work: () => Promise<T>) {
  const real = { setTimeout, clearTimeout, now: Date.now, random: Math.random };
  /** The next is last. */
  const timers: { at: number; fire?: () => void }[] = [];
  let [now, hasEnded] = [1_800_000_000_000, false];
  Object.assign(globalThis, {
    setTimeout(fire: () => void, ms = 0) {
      const timer = { at: now + Math.max(Math.ceil(ms), 0), fire };
      timers.splice(timers.findLastIndex(({ at }) => at > timer.at) + 1, 0, timer);
      return timer;
    },
    clearTimeout: (timer?: { fire?: () => void }) => timer && (timer.fire = undefined),
  });
  [Date.now, Math.random] = [() => now, randomFrom(seed)];
  const result = work().finally(() => (hasEnded = true));
  result.catch(() => {});
  for (await setImmediate(); !hasEnded; await setImmediate()) {
    const timer = timers.pop()!;
    now = timer.at;
    timer.fire?.();
  }
  Object.assign(globalThis, { setTimeout: real.setTimeout, clearTimeout: real.clearTimeout });
  [Date.now, Math.random] = [real.now, real.random];
  return result;
}
