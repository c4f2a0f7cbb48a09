// Every query of the dashboard gives numbers, from a real Prometheus that scrapes a devnet.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { MISSING_ALLOCATION, PAYEE, withdrawal } from "../clients/fixtures.ts";
import { clientsOf } from "../clients/clients.ts";
import { closedPort } from "../clients/proxy.ts";
import { eventually, post, request, startDevnet } from "../devnet.ts";

interface Panel {
  title: string;
  targets: { expr: string; legendFormat: string }[];
}

interface Series {
  metric: Record<string, string>;
  value: [number, string];
}

const net = await startDevnet();
const { viem, receipt } = clientsOf(net.url);

/** The labels are those of the `targets.json` that `kestrel init` writes. */
function writeConfig() {
  const static_configs = net.cluster.nodes.map(({ name, role, ops }) => ({
    targets: [new URL(ops).host],
    labels: { node: name, role },
  }));
  const file = join(net.dir, "prometheus.yml");
  const job = { job_name: "kestrel", scrape_interval: "1s", static_configs };
  writeFileSync(file, JSON.stringify({ scrape_configs: [job] }));
  return file;
}

test("each query has a series with a number, and the labels that its legend names", async (t) => {
  const url = await closedPort();
  const flags = [
    `--config.file=${writeConfig()}`,
    `--storage.tsdb.path=${join(net.dir, "prometheus")}`,
    `--web.listen-address=${new URL(url).host}`,
    "--log.level=error",
  ];
  const prometheus = spawn("prometheus", flags, { stdio: ["ignore", "ignore", "inherit"] });
  const ended = once(prometheus, "exit");
  t.after(() => (prometheus.kill("SIGKILL"), ended));
  await eventually("Prometheus", async () => (await fetch(`${url}/-/ready`).catch(() => null))?.ok);

  const payer = viem();
  const refused = { to: net.cluster.gateway, data: withdrawal(MISSING_ALLOCATION), value: 1n };
  await receipt(await viem().sendTransaction({ ...refused, gas: 200_000n }));
  await post(net.url, request("eth_sendRawTransaction", "0x00"));

  const { panels }: { panels: Panel[] } = JSON.parse(readFileSync("ops/dashboard.json", "utf8"));
  assert.ok(panels.length > 0);
  for (const { title, targets } of panels) {
    for (const { expr, legendFormat } of targets) {
      const query = new URLSearchParams({ query: expr.replaceAll("$__rate_interval", "1m") });
      const { metric } = await eventually(`a number in "${title}", for ${expr}`, async () => {
        // A mean has a value only while something happens.
        await receipt(await payer.sendTransaction({ to: PAYEE, value: 1n }));
        const { error, data } = await (await fetch(`${url}/api/v1/query?${query}`)).json();
        assert.equal(error, undefined);
        return (data.result as Series[]).find(({ value }) => Number.isFinite(Number(value[1])));
      });
      for (const [, label] of legendFormat.matchAll(/{{(\w+)}}/g)) assert.ok(metric[label], expr);
    }
  }
});
