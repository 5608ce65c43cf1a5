// Runs the dashboard's queries on a real Prometheus, which scrapes a real cluster.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { Kestrel } from "@kestrel-perps/client";
import { buy, root, startDevnet, until } from "../clients/typescript/test/devnet.ts";

const dashboard: { panels: { title: string; targets: { expr: string; legendFormat: string }[] }[] } = JSON.parse(
  readFileSync(`${root}/deploy/grafana.json`, "utf8"),
);
const dev = await startDevnet();
const kestrel = new Kestrel(dev);

/** Returns the server's URL. */
async function startPrometheus(t: TestContext): Promise<string> {
  const targets = dev.nodes.flatMap(({ ops }) => (ops ? [new URL(ops).host] : []));
  const job = { job_name: "kestrel", scrape_interval: "1s", static_configs: [{ targets }] };
  writeFileSync(`${dev.dir}/prometheus.yml`, JSON.stringify({ scrape_configs: [job] }));
  const flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", "--web.listen-address=127.0.0.1:0"];
  const server = spawn("prometheus", flags, { cwd: dev.dir, stdio: ["ignore", "ignore", "pipe"] });
  t.after(() => server.kill("SIGKILL") && once(server, "exit"));
  let log = "";
  server.stderr.on("data", (text) => {
    log += text;
  });
  const url = `http://${await until("Prometheus", () => /address=(127\.0\.0\.1:[1-9]\d*)\s/.exec(log)?.[1])}`;
  await until("Prometheus to be ready", async () => (await fetch(`${url}/-/ready`)).ok);
  return url;
}

test("every query of the dashboard gives series, with the labels that its legend names", async (t) => {
  const prometheus = await startPrometheus(t);
  let orders = 0;
  for (const { title, targets } of dashboard.panels) {
    for (const { expr, legendFormat } of targets) {
      const query = expr.replaceAll("$chain", ".*").replaceAll("$__rate_interval", "1m");
      const series: { metric: object } = await until(`${title}: ${query}`, async () => {
        await kestrel.submit(buy(`order-${orders++}`, dev.chains[0]));
        const reply = await (await fetch(`${prometheus}/api/v1/query?${new URLSearchParams({ query })}`)).json();
        assert.equal(reply.status, "success", `${title}: ${reply.error}`);
        return reply.data.result.at(-1);
      });
      // Prometheus drops an empty label, and a confirmed order has no reason.
      const labels = [...legendFormat.matchAll(/\{\{(\w+)\}\}/g)].map(([, label = ""]) => label);
      for (const label of labels) assert(label in series.metric || label === "reason", `${title}: ${label}`);
    }
  }
});
