// Filters of logs and of blocks whose cursors are here. A cursor moves only with the reply in hand.

import type { Endpoints } from "./endpoints.ts";
import { Code, type Hex, NodeError } from "./errors.ts";

/** The most that a node searches in one call. */
const SEARCH_BLOCKS = 10_000;
/** A poll ends once it has this many changes or has made this many calls. The next goes on. */
const POLL = { changes: 20_000, calls: 256 };
const HEAD_TAGS = ["latest", "safe", "finalized", "pending"];

export interface Criteria {
  fromBlock?: string | null;
  toBlock?: string | null;
  blockHash?: string | null;
}

interface Head {
  number: number;
  hash: Hex;
  recovery: number;
}

const hex = (number: number) => `0x${number.toString(16)}`;

function blockIn(criteria: Criteria, field: "fromBlock" | "toBlock") {
  const block = criteria[field] ?? "latest";
  if (HEAD_TAGS.includes(block)) return undefined;
  if (block === "earliest") return 0;
  if (/^0x[\da-f]{1,13}$/i.test(block)) return Number(block);
  const message = `invalid ${field}: it must be a hex number, or a tag such as "latest"`;
  throw new NodeError({ code: Code.badParameter, message });
}

async function headerOf(endpoints: Endpoints, block: string, signal?: AbortSignal) {
  // A stale head is merely lower. A filter that waited for a fresh one would start too late.
  const call = { method: "eth_getHeaderByNumber", params: [block], signal, mayBeStale: Boolean };
  const { result, recovery } = await endpoints.ask<{ number: Hex; hash: Hex } | null>(call);
  return result && { number: Number(result.number), hash: result.hash, recovery };
}

async function existingHeader(endpoints: Endpoints, block: string, signal?: AbortSignal) {
  const header = await headerOf(endpoints, block, signal);
  if (!header) throw new NodeError({ code: Code.notFound, message: `block ${block} not found` });
  return header;
}

export class Filter {
  #isPolled = false;
  /** How many blocks to search at once. */
  #span = SEARCH_BLOCKS;

  private constructor(
    private readonly endpoints: Endpoints,
    /** With none, it gives the hashes of blocks. */
    readonly criteria: Criteria | undefined,
    private next: number,
    private readonly last: number,
    /** The newest block that it has seen. All that it has given lies at or below this one. */
    private head: Head,
  ) {}

  static async install(endpoints: Endpoints, criteria?: Criteria, signal?: AbortSignal) {
    if (criteria?.blockHash) {
      const message = "invalid blockHash: a filter takes a range, so use eth_getLogs";
      throw new NodeError({ code: Code.badParameter, message });
    }
    const first = blockIn(criteria ?? {}, "fromBlock");
    const last = blockIn(criteria ?? {}, "toBlock") ?? Infinity;
    const head = await existingHeader(endpoints, "latest", signal);
    return new Filter(endpoints, criteria, first ?? head.number + 1, last, head);
  }

  /** While one poll is under way, another gets nothing. */
  async changes(signal?: AbortSignal) {
    if (this.#isPolled) return [];
    this.#isPolled = true;
    let found: unknown[] = [];
    try {
      await this.#followHead(signal);
      const end = Math.min(this.head.number, this.last);
      for (let calls = 0; calls < POLL.calls && found.length < POLL.changes; calls++) {
        if (this.next > end) break;
        found = found.concat(await this.#advance(end, signal));
      }
    } catch (error) {
      // The cursor is past these, so they must be given. The next poll meets the error again.
      if (found.length === 0) throw error;
    } finally {
      this.#isPolled = false;
    }
    return found;
  }

  async #followHead(signal?: AbortSignal) {
    const head = await existingHeader(this.endpoints, "latest", signal);
    if (head.recovery !== this.head.recovery) {
      const seen = await headerOf(this.endpoints, hex(this.head.number), signal);
      if (seen?.hash !== this.head.hash) {
        const message =
          "this filter has ended, since a restore or a forced recovery has undone blocks that " +
          "it had seen; read the logs again";
        throw new NodeError({ code: Code.notFound, message });
      }
    }
    // A stale reply may name a lower one.
    if (head.number >= this.head.number) this.head = head;
  }

  async #advance(end: number, signal?: AbortSignal): Promise<unknown[]> {
    if (!this.criteria) {
      const { hash } = await existingHeader(this.endpoints, hex(this.next), signal);
      this.next++;
      return [hash];
    }
    const span = Math.min(this.#span, end - this.next + 1);
    const range = { fromBlock: hex(this.next), toBlock: hex(this.next + span - 1) };
    const call = { method: "eth_getLogs", params: [{ ...this.criteria, ...range }], signal };
    const { result, error } = await this.endpoints.exchange(call);
    if (error?.code === Code.busyOrLimit && span > 1) {
      this.#span = Math.floor(span / 2);
      return [];
    }
    if (error) throw error;
    this.next += span;
    this.#span = Math.min(this.#span + Math.ceil(this.#span / 4), SEARCH_BLOCKS);
    return result as unknown[];
  }
}
