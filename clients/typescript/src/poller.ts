import type { Subscriber } from "ethers";
import { sleep } from "./waits.ts";

export interface Polls {
  poll(signal: AbortSignal): Promise<void>;
  /** Drops the cursor, so that the next poll starts from the head. */
  forget?(): void;
}

/** An ethers subscriber whose polls run one at a time, and whose failures go to `report`. */
export class Poller implements Subscriber {
  #running?: AbortController;

  constructor(
    private readonly polls: Polls,
    public pollingInterval: number,
    private readonly report: (error: unknown) => void,
  ) {}

  start() {
    if (this.#running) return;
    this.#running = new AbortController();
    void this.#run(this.#running.signal);
  }

  stop() {
    this.pause(true);
  }

  pause(dropWhilePaused?: boolean) {
    this.#running?.abort();
    this.#running = undefined;
    if (dropWhilePaused) this.polls.forget?.();
  }

  resume() {
    this.start();
  }

  async #run(signal: AbortSignal) {
    while (!signal.aborted) {
      await this.polls.poll(signal).catch((error) => signal.aborted || this.report(error));
      await sleep(this.pollingInterval, signal).catch(() => {});
    }
  }
}
