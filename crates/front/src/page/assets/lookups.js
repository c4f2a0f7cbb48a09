// A block or a wallet, as it is when it is looked up.

import { clock, coins, count, empty, html, short, show } from "./dom.js";
import { call, refusedBy } from "./node.js";
import { cannotTell, code, factList, frame, link } from "./result.js";

/** @import { Child } from "./dom.js" */
/** @import { Block, Sent, Transfer } from "./node.js" */

const PAGE_ROWS = 20;
/** Browsers have no Keccak. This EVM code returns that of the 40 bytes which follow it. */
const HASH_40_BYTES = "0x602860105f3960285f205f5260205ff3";

/** What draws the block, or `null` if there is none.
 * @param {string} id A hash, or a number in decimal. */
export async function lookUpBlock(id) {
  const block = id.startsWith("0x")
    ? await call("eth_getBlockByHash", id, false)
    : await call("eth_getBlockByNumber", `0x${BigInt(id).toString(16)}`, false);
  return block && (() => drawBlock(block));
}

/** @param {Block} block */
function drawBlock({ number, hash, parentHash, timestamp, gasUsed, transactions }) {
  const title = `Block ${count(number)}`;
  const facts = factList([
    ["Hash", code(hash)],
    ["Time", clock(1000 * Number(timestamp))],
    ["Parent", Number(number) > 0 ? link(parentHash) : "None"],
    ["Gas used", count(gasUsed)],
  ]);
  const included = pagedTable(
    `${count(transactions.length)} included`,
    ["Index", "Hash"],
    pagesOf(
      async () => transactions,
      (it, index) => [count(index), link(it)],
    ),
  );
  const refused = pagedTable(
    "Refused",
    ["Hash", "Reason"],
    pagesOf(
      async () => (Number(number) > 0 ? refusedBy(number) : []),
      (it) => [shortLink(it.hash), code(it.reason)],
    ),
  );
  const badge = html("span", { class: "badge" }, "finalized");
  frame("finalized", [title, badge], [facts, included, refused]);
  show("story-news", `${title} finalized`);
}

/** @template T @param {() => Promise<T[]>} load @param {(item: T, index: number) => Child[]} row */
function pagesOf(load, row) {
  /** @type {T[] | undefined} */
  let items;
  let shown = 0;
  return async () => {
    items ??= await load();
    const rows = items.slice(shown, shown + PAGE_ROWS).map((it) => row(it, shown++));
    return { rows, hasMore: shown < items.length };
  };
}

/** Whether an address in mixed case fails EIP-55. @param {string} digits */
export async function hasWrongChecksum(digits) {
  const lower = digits.toLowerCase();
  if (digits === lower || digits === digits.toUpperCase()) return false;
  const text = lower.replace(/./g, (digit) => digit.charCodeAt(0).toString(16));
  const hash = await call("eth_call", { data: HASH_40_BYTES + text });
  return digits !== lower.replace(/./g, (it, at) => (hash[2 + at] >= "8" ? it.toUpperCase() : it));
}

/** What draws the wallet. @param {string} address In lower case. */
export async function lookUpWallet(address) {
  const head = await call("eth_blockNumber");
  const [balance, nonce, bytecode] = await Promise.all([
    call("eth_getBalance", address, head),
    call("eth_getTransactionCount", address, head),
    call("eth_getCode", address, head),
  ]);
  const delegate = /^0xef0100(\w{40})$/.exec(bytecode)?.[1];
  const title = bytecode === "0x" || delegate ? "Wallet" : "Contract";
  const facts = factList([
    ["Address", code(address)],
    ["Balance", `${coins(balance)}, at `, blockLink(head, "block ")],
    ["Nonce", count(nonce)],
    ["Code", delegate ? link(`0x${delegate}`) : `${count(bytecode.length / 2 - 1)} bytes`],
  ]);
  return () => {
    frame("", [title], [facts, transfersOf(address), transactionsOf(address)]);
    show("story-news", `${title} with ${coins(balance)}`);
  };
}

/** @param {string} address */
function transfersOf(address) {
  /** @param {Transfer} transfer */
  const row = async ({ blockNumber, transactionHash, from, to, amount, token }) => [
    await timeOf(blockNumber),
    blockLink(blockNumber),
    shortLink(transactionHash),
    from === to ? "To itself" : to === address ? "In" : "Out",
    shortLink(to === address ? from : to),
    token
      ? html("span", {}, `${BigInt(amount).toLocaleString("en")} units of `, shortLink(token))
      : coins(amount),
  ];
  const query = newestFirst({ address });
  const headings = ["Time", "Block", "Transaction", "Direction", "Other party", "Amount"];
  return pagedTable("Transfers, newest first", headings, async () => {
    const { transfers, cursor } = await call("kestrel_getTransfers", query);
    const rows = await Promise.all(transfers.map(row));
    query.cursor = cursor;
    return { rows, hasMore: cursor !== null };
  });
}

/** @param {string} sender */
function transactionsOf(sender) {
  /** @param {Sent} sent */
  const row = async ({ blockNumber, hash, nonce, result, reason, fee }) => [
    await timeOf(blockNumber),
    blockLink(blockNumber),
    shortLink(hash),
    count(nonce),
    result ?? `refused (${reason})`,
    coins(fee),
  ];
  const query = newestFirst({ sender });
  const headings = ["Time", "Block", "Transaction", "Nonce", "Outcome", "Fee"];
  return pagedTable("Transactions that have ended, newest first", headings, async () => {
    const { transactions, cursor } = await call("kestrel_getTransactionsBySender", query);
    const rows = await Promise.all(transactions.map(row));
    query.cursor = cursor;
    return { rows, hasMore: cursor !== null };
  });
}

/** @param {object} wallet @returns {Record<string, unknown>} */
const newestFirst = (wallet) => ({ limit: PAGE_ROWS, newestFirst: true, ...wallet });

/** @param {string} number */
async function timeOf(number) {
  const header = await call("eth_getHeaderByNumber", number);
  return header ? clock(1000 * Number(header.timestamp)) : "Unknown";
}

/** @param {string} number */
const blockLink = (number, prefix = "") => link(`${BigInt(number)}`, prefix + count(number));

/** @param {string} id */
const shortLink = (id) => link(id, code(short(id)));

/** A table that gains a page at once, and another at each press of its button.
 * @param {string} title @param {string[]} headings
 * @param {() => Promise<{ rows: Child[][], hasMore: boolean }>} nextPage */
function pagedTable(title, headings, nextPage) {
  /** @param {string} tag @param {Child[]} cells */
  const line = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  const [table, note, more] = [html("table"), empty("Searching…"), html("button", {}, "More")];
  let isLoading = false;
  async function load() {
    if (isLoading) return;
    isLoading = true;
    try {
      const { rows, hasMore } = await nextPage();
      if (rows.length > 0 && !table.hasChildNodes()) table.append(line("th", headings));
      table.append(...rows.map((cells) => line("td", cells)));
      [note.textContent, more.hidden] = [table.hasChildNodes() ? "" : "None.", !hasMore];
    } catch (error) {
      [note.textContent, more.hidden] = [cannotTell(error), false];
    }
    note.hidden = note.textContent === "";
    isLoading = false;
  }
  more.hidden = true;
  more.addEventListener("click", load);
  void load();
  const parts = [html("h3", {}, title), table, note, more];
  return html("section", { class: "body listing", "aria-label": title }, ...parts);
}
