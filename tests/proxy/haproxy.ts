// The real HAProxy with the shipped configuration, and wallets that connect to it as strangers do.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { openSync, readFileSync, writeFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { type AddressInfo, connect, createServer } from "node:net";
import { join } from "node:path";
import { buffer, text } from "node:stream/consumers";
import { after } from "node:test";
import { createSecureContext } from "node:tls";
import { eventually } from "../devnet.ts";

async function freePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}

/** `checkTimeout` replaces the shipped one, which a node on a shared machine could miss. */
export async function startHaproxy(
  dir: string,
  urls: string[],
  isHttp2: boolean,
  checkTimeout: string,
) {
  const port = await freePort();
  const [config, pem, log, socket] = ["cfg", "pem", "log", "sock"].map((it) =>
    join(dir, `haproxy-${port}.${it}`),
  );
  const subject = "-subj /CN=wallets -addext subjectAltName=IP:127.0.0.1";
  const making = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes ${subject}`;
  const ca = execFileSync("openssl", [...making.split(" "), "-keyout", "-"], { stdio: "pipe" });
  writeFileSync(pem, ca);
  const server = (url: string) =>
    `${new URL(url).host}${isHttp2 ? " proto h2 ws h1 check-proto h1" : ""}`;
  const changes = [
    ["maxconn 100000", `maxconn 4000\n    nbthread 2\n    stats socket ${socket}`],
    [":443 ssl crt /etc/haproxy/wallets.pem", `127.0.0.1:${port} ssl crt ${pem}`],
    ["daemon notice", "daemon info"],
    ["option forwardfor", "option forwardfor\n    option httplog\n    option dontlog-normal"],
    ["timeout check 500ms", `timeout check ${checkTimeout}`],
    ["10.0.0.1:8545", server(urls[0])],
    ["10.0.0.2:8545", server(urls[1])],
  ];
  let shipped = readFileSync("ops/haproxy.cfg", "utf8");
  for (const [from, to] of changes) {
    assert.ok(shipped.includes(from), from);
    shipped = shipped.replace(from, to);
  }
  writeFileSync(config, shipped);
  const output = openSync(log, "w");
  const child = spawn("haproxy", ["-db", "-f", config], { stdio: ["ignore", output, output] });
  after(() => child.kill("SIGKILL"));

  /** Each node's status, such as `UP`, and the calls that it has. */
  const nodes = async () => {
    assert.equal(child.exitCode, null, readFileSync(log, "utf8"));
    const table = await text(connect(socket).end("show stat\n")).catch(() => "");
    const rows = table.split("\n").filter((row) => row.startsWith("nodes,rpc-"));
    return rows.map((row) => row.split(",")).map((it) => ({ status: it[17], calls: +it[4] }));
  };
  const allUp = () =>
    eventually("both nodes up", async () => (await nodes()).filter(isUp).length === urls.length);
  await allUp();

  const secureContext = createSecureContext({ ca });
  const url = `https://127.0.0.1:${port}`;
  /** A wallet's own connection, from an address of its own. It is closed by `agent.destroy()`. */
  const stranger = (number: number) => {
    const localAddress = `127.1.${(number >> 8) & 255}.${number & 255}`;
    const agent = new Agent({ keepAlive: true, localAddress, secureContext });
    const headers = { "content-type": "application/json" };
    const ask = (path: string, body: string, signal?: AbortSignal) =>
      request(url + path, { method: "POST", headers, agent, signal }).end(body);
    const fetchFn = async (to: unknown, init?: RequestInit) => {
      const asking = ask(
        new URL(String(to)).pathname,
        String(init?.body),
        init?.signal ?? undefined,
      );
      const [reply] = await once(asking, "response");
      return new Response(await buffer(reply), { status: reply.statusCode, headers });
    };
    return { agent, ask, fetchFn };
  };
  return { url, ca, log, nodes, allUp, stranger };
}

const isUp = (node: { status: string }) => node.status === "UP";
