// A server that answers each request as a test tells it to: in place of a node, or in front of one.

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

export interface Asked {
  method: string;
  params: any[];
  path: string;
  body: string;
  headers: Record<string, unknown>;
  socket: unknown;
}

/** `reset` closes the connection, and `hang` never answers. */
export type Reply = Response | "reset" | "hang";

/** `serve` gives a reply with the ID 1, as `result` and `failure` make, that of its request. */
const ANY_ID = /^(\{"jsonrpc":"2.0","id":)1,/;

/** Gives its URL. Of a batch, `method` is the send if it has one. */
export async function serve(t: TestContext, answer: (asked: Asked) => Reply | Promise<Reply>) {
  let hasEnded = false;
  const server = createServer(async (incoming, outgoing) => {
    // A poll that outlives its test would go on trying a port that is closed.
    if (hasEnded) return void outgoing.writeHead(410, { connection: "close" }).end();
    const body = await text(incoming).catch(() => "");
    if (!body) return;
    const calls = [JSON.parse(body)].flat();
    const call = calls.find(({ method }) => method === "eth_sendRawTransaction") ?? calls[0];
    const { url: path, socket } = incoming;
    const reply = await answer({ ...call, path, body, headers: incoming.headers, socket });
    if (reply === "hang") return;
    if (reply === "reset") return void incoming.socket.destroy();
    const headers = [...reply.headers].filter(([name]) => /^kestrel|^content-type/.test(name));
    const own = (await reply.text()).replace(ANY_ID, `$1${JSON.stringify(call.id)},`);
    outgoing.writeHead(reply.status, Object.fromEntries(headers)).end(own);
  }).listen(0, "127.0.0.1");
  t.after(() => {
    hasEnded = true;
    server.unref().closeAllConnections();
  });
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** The URL of a server that has stopped. */
export async function closedPort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `http://127.0.0.1:${port}`;
}

/** What the node at `url` answers. */
export async function forward(url: string, { path, body }: Asked): Promise<Response> {
  try {
    const headers = { "content-type": "application/json" };
    const response = await fetch(url + path, { method: "POST", headers, body });
    return new Response(await response.text(), response);
  } catch {
    return http(502);
  }
}

export const http = (status: number) => new Response(null, { status });

export const result = (result: unknown, headers = {}, id = 1) =>
  Response.json({ jsonrpc: "2.0", id, result }, { headers });

export const failure = (code: number, message: string, data?: unknown, headers = {}) =>
  Response.json({ jsonrpc: "2.0", id: 1, error: { code, message, data } }, { headers });

/** Gives every call of a request the same error. */
export function failAll({ body }: Asked, code: number, message: string) {
  const calls = JSON.parse(body);
  const fail = ({ id }: { id: number }) => ({ jsonrpc: "2.0", id, error: { code, message } });
  return Response.json(Array.isArray(calls) ? calls.map(fail) : fail(calls));
}
