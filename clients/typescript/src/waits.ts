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

export const anyOf = (...signals: (AbortSignal | undefined)[]) =>
  AbortSignal.any(signals.filter((signal) => signal !== undefined));

/** Rejects as soon as `signal` is aborted, though `work` goes on. */
export function unlessAborted<T>(work: Promise<T>, shared?: AbortSignal) {
  // Node.js warns of a leak when one signal has over ten listeners.
  const signal = anyOf(shared);
  return new Promise<T>((resolve, reject) => {
    const abort = () => reject(signal.reason);
    if (signal.aborted) abort();
    signal.addEventListener("abort", abort);
    work.then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
  });
}

export function sleep(ms: number, signal?: AbortSignal) {
  let timer: ReturnType<typeof setTimeout>;
  const rung = new Promise<void>((resolve) => (timer = setTimeout(resolve, ms)));
  return unlessAborted(rung, signal).finally(() => clearTimeout(timer));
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
  return work(anyOf(limit.signal, signal)).finally(() => clearTimeout(timer));
}
