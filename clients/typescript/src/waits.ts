// Waits that end with a signal.

export interface Stoppable {
  /** Ends the wait. */
  signal?: AbortSignal;
}

export interface Limited extends Stoppable {
  /** How long the whole call may take. The default is 120,000. */
  timeoutMs?: number;
}

/** A timer fires at once if it is set for longer. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

const listeners = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Gives the function that stops listening. Node.js warns when a signal has over ten listeners, and
 * keeps whatever `AbortSignal.any` has joined to one, so each signal gets one listener for all.
 */
function onAbort(signal: AbortSignal | undefined, listener: () => void) {
  if (signal?.aborted) listener();
  if (!signal || signal.aborted) return () => {};
  const all = listeners.get(signal) ?? new Set();
  if (!listeners.has(signal)) {
    listeners.set(signal, all);
    signal.addEventListener("abort", callAll);
  }
  all.add(listener);
  return () => void all.delete(listener);
}

function callAll(this: AbortSignal) {
  listeners.get(this)!.forEach((listener) => listener());
}

/** Rejects as soon as `signal` is aborted, though `work` goes on. */
export function unlessAborted<T>(work: Promise<T>, signal?: AbortSignal) {
  return new Promise<T>((resolve, reject) => {
    const stop = onAbort(signal, () => reject(signal!.reason));
    work.then(resolve, reject).finally(stop);
  });
}

export function sleep(ms: number, signal?: AbortSignal) {
  return new Promise<void>((resolve, reject) => {
    const timer = setTimeout(() => (stop(), resolve()), ms);
    const stop = onAbort(signal, () => (clearTimeout(timer), reject(signal!.reason)));
  });
}

/** Gives `work` one signal for both limits. */
export async function within<T>(
  { signal, timeoutMs = 120_000 }: Limited,
  work: (signal: AbortSignal) => Promise<T>,
) {
  if (!(timeoutMs >= 0)) throw new RangeError("timeoutMs must be 0 or more");
  const limit = new AbortController();
  const end = () => limit.abort(new DOMException(`${timeoutMs} ms have passed`, "TimeoutError"));
  const timer = timeoutMs > LONGEST_TIMER_MS ? undefined : setTimeout(end, timeoutMs);
  const stop = onAbort(signal, () => limit.abort(signal!.reason));
  return work(limit.signal).finally(() => (stop(), clearTimeout(timer)));
}
