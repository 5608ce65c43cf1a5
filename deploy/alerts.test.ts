// promtool tests the rules on invented series. This holds their names against a real cluster and the runbook.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { root, startDevnet, until } from "../clients/typescript/test/devnet.ts";

const rules = readFileSync(`${root}/deploy/alerts.yml`, "utf8");
const invented = readFileSync(`${root}/deploy/alerts_test.yml`, "utf8");
const runbook = readFileSync(`${root}/docs/operations.md`, "utf8");
const dashboard = readFileSync(`${root}/deploy/grafana.json`, "utf8");
const dev = await startDevnet("--treasury");

const all = (text: string, pattern: RegExp) => [...text.matchAll(pattern)].map((match) => match[1] ?? "");

/** Each series as its name and its labels' names, less the one that Prometheus adds. */
function shapes(text: string): string[] {
  return all(text, /(kestrel_\w+(?:\{.*?\})?)/g).map((series) => {
    const labels = all(series, /(\w+)="/g).filter((label) => label !== "instance");
    return [series.split("{")[0], ...labels.sort()].join(" ");
  });
}

test("the rules, their tests, the runbook and the dashboard name only series that the nodes export", async () => {
  const scraped = dev.nodes.filter(({ ops }) => ops);
  let real = "";
  await until("the leader to know its treasury", async () => {
    real = (await Promise.all(scraped.map(async ({ ops }) => (await fetch(`${ops}/metrics`)).text()))).join("");
    return real.includes("kestrel_treasury_paid_wei{");
  });
  for (const name of all(rules + runbook + dashboard, /(kestrel_\w+)/g))
    assert(real.search(`\\b${name}\\b`) >= 0, name);
  for (const shape of shapes(invented)) assert(shapes(real).includes(shape), shape);
  // increase() cannot see the reverts that create a series, so it must exist before the first.
  assert.match(real, /^kestrel_orders_ended_total\{.*reason="reverted".*\} 0$/m);
});

test("each alert links to its own runbook entry, and is tested", () => {
  const alerts = all(rules, /- alert: (\w+)/g);
  assert.deepEqual(
    all(rules, /runbook: docs\/operations.md#(\w+)/g),
    alerts.map((name) => name.toLowerCase()),
  );
  assert.deepEqual(all(runbook, /^### (\w+)$/gm), alerts);
  assert.deepEqual(new Set(all(invented, /alertname: (\w+)\n +exp_alerts/g)), new Set(alerts));
});
