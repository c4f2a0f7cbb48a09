// The npm package in Chromium, which sends a request again when a reused connection closes, and shows only the last reply.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import type { AddressInfo } from "node:net";
import { dirname, join, resolve } from "node:path";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { keccak256 } from "viem";

const DIST = resolve("clients/typescript/dist");
const NOBLE = join(dirname(createRequire(`${DIST}/`).resolve("@noble/hashes/sha3")), "esm");
const imports = Object.fromEntries(
  ["sha3", "utils", "crypto"].map((name) => [`@noble/hashes/${name}`, `/noble/${name}.js`]),
);
const POOR = { code: -32003, message: "no funds", data: { reason: "insufficient_funds" } };
const ERRORS: Record<string, object> = {
  "0x01": { code: -32010, message: "already known" },
  "0x02": POOR,
  "0x03": POOR,
};

/** It serves the package, and is a node that drops the connection at the first copy of each send. */
const sent = new Set();
const server = createServer(async (request, response) => {
  if (request.method === "GET") {
    const [, folder, file] = request.url!.split("/");
    const from = { dist: DIST, noble: NOBLE }[folder];
    const page = `<script type="importmap">${JSON.stringify({ imports })}</script>`;
    response.writeHead(200, { "content-type": from ? "text/javascript" : "text/html" });
    return void response.end(from ? readFileSync(join(from, file)) : page);
  }
  const { id, params } = JSON.parse(await text(request));
  const error = ERRORS[params[0]];
  if (error && sent.size < sent.add(params[0]).size) return void request.socket.destroy();
  response.end(JSON.stringify(error ? { id, error } : { id, result: null }));
}).listen(0, "127.0.0.1");
await once(server, "listening");
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
after(() => browser.close().then(() => server.close().closeAllConnections()));

test("a send that the browser has repeated is its own, and a rejection settles nothing", async () => {
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  const ends = await page.evaluate(`import("/dist/index.js").then(async ({ Connection }) => {
    const connection = new Connection(location.href);
    const send = async (signed) => {
      await connection.request({ method: "eth_chainId" });
      const call = { method: "eth_sendRawTransaction", params: [signed] };
      return connection.request(call).catch((error) => error.name);
    };
    const ends = [await send("0x01"), await send("0x01"), await send("0x02")];
    return [...ends, (await connection.settle("0x03", { timeoutMs: 1000, isUnique: true })).verdict];
  })`);
  assert.deepEqual(ends, [keccak256("0x01"), "AlreadyAccepted", "InDoubt", "unknown"]);
});
