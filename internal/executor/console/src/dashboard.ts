// Draws the cluster: problems, counts, charts, nodes, chains and lanes.

import { modeButtons } from "./actions.ts";
import type { Chain, Diagnosis, Endpoint, Lane, Node, Operated, Status } from "./api.ts";
import { chart, type Series } from "./chart.ts";
import {
  byId,
  type Child,
  type Column,
  chip,
  code,
  facts,
  h,
  note,
  orderLink,
  prose,
  show,
  table,
  unknown,
} from "./dom.ts";
import { coins, count, duration, gwei, instant, plural } from "./format.ts";
import { drawHeld } from "./held.ts";
import { bySeverity, faults, problems, toneOf, words } from "./problems.ts";
import { drawWatches } from "./watches.ts";

/** Below this, a healthy lane's first unmined nonce is only waiting for the next block. */
const blockingAfterMs = 4000;
/** Beyond this many in a role, more than a shard has voters, only those that are down are named. */
const maxNamedNodes = 9;

const throughput: Series[] = [
  { name: "accepted", tone: "muted", value: (s) => s.accepted },
  { name: "sent", tone: "info", value: (s) => s.sent },
  { name: "confirmed", tone: "good", value: (s) => s.confirmed },
  { name: "failed", tone: "bad", value: (s) => s.failed },
];
const wait: Series[] = [
  { name: "p50", tone: "info", value: (s) => (s.sent ? s.waitP50Ms : undefined) },
  { name: "p99", tone: "warn", value: (s) => (s.sent ? s.waitP99Ms : undefined) },
];

const health = ({ health }: Diagnosis) => chip(toneOf(health), words(health));

const mode = ({ mode, changed, halt }: Operated) => [
  mode,
  note(!halt && changed?.modeBy && `set by ${changed.modeBy}, ${instant(changed.modeAt)}`),
];

const ifRead = (wei: bigint | undefined, format: (wei: bigint) => string) =>
  wei === undefined ? unknown() : format(wei);

const chainColumns: Column<Chain>[] = [
  ["Chain", (chain) => String(chain.chainId)],
  ["Health", (chain) => [health(chain), chain.detail && h("div", { class: "muted" }, chain.detail)], "wraps"],
  [
    "Mode",
    (chain) => chain.shardModes?.map((one, shard) => h("div", {}, `shard ${shard}: ${one}`)) ?? mode(chain),
    "wraps",
  ],
  ["Head", (chain) => (chain.unread ? unknown() : count(chain.headBlock)), "number"],
  ["Final", (chain) => (chain.unread ? unknown() : count(chain.finalBlock)), "number"],
  ["Trigger age", (chain) => (chain.triggerAgeMs ? duration(chain.triggerAgeMs) : ""), "number"],
];

const queued = (n: number) => (n > 0 ? count(n) : h("span", { class: "muted" }, "0"));

function ourShare({ fees: { baseFee, ownFee } }: Chain): Child[] {
  if (ownFee === undefined) return [unknown()];
  const percent = Math.round((100 * Number(ownFee)) / Number(baseFee));
  return [gwei(ownFee), percent > 0 && h("span", { class: "muted" }, ` ${percent}%`)];
}

const queueColumns: Column<Chain>[] = [
  ["Chain", (chain) => String(chain.chainId)],
  ["Urgent", ({ queue }) => queued(queue.urgent), "number"],
  ["Normal", ({ queue }) => queued(queue.normal), "number"],
  ["Low", ({ queue }) => queued(queue.low), "number"],
  [
    "Drains in",
    ({ queue: { urgent, normal, low, drainMs, pricedOut, forbidden, suspended = 0 } }) => [
      drainMs > 0 ? duration(drainMs) : urgent + normal + low > pricedOut + forbidden + suspended ? unknown() : "–",
      note(pricedOut > 0 && `${count(pricedOut)} wait for lower fees`),
      note(forbidden > 0 && `${count(forbidden)} forbidden`),
      note(suspended > 0 && `${count(suspended)} suspended`),
    ],
    "number",
  ],
  ["Base fee, gwei", ({ fees }) => ifRead(fees.baseFee, gwei), "number"],
  ["Caused by us", ourShare, "number"],
  ["Tip, gwei", ({ fees }) => ifRead(fees.tip, gwei), "number"],
  ["Ceiling, gwei", ({ fees }) => gwei(fees.ceiling), "number"],
  ["Spent, coins", ({ fees }) => coins(fees.spent), "number"],
];

type ChainEndpoint = Endpoint & Pick<Chain, "chainId">;

function quotaUse({ use, limit }: Endpoint): Child[] {
  const units = use.reduce((sum, work) => sum + work.units, 0);
  return [count(units), !!limit && h("span", { class: "muted" }, ` ${Math.round((100 * units) / limit)}%`)];
}

const endpointColumns: Column<ChainEndpoint>[] = [
  ["Chain", ({ chainId }) => String(chainId)],
  ["Endpoint", ({ endpoint }) => String(endpoint)],
  ["Limit", ({ limit, learnt }) => [limit ? count(limit) : "none known", note(!!learnt && "learnt")], "number"],
  ["Used", quotaUse, "number"],
];

function drawEndpoints(chains: Chain[]): void {
  const rows = chains.flatMap(({ chainId, endpoints }) => (endpoints ?? []).map((one) => ({ ...one, chainId })));
  const kinds = (rows[0]?.use ?? []).map(
    ({ kind }, i): Column<ChainEndpoint> => [
      words(kind).replace(/^./, (first) => first.toUpperCase()),
      ({ use }) => [count(use[i]?.units ?? 0), !!use[i]?.waits && h("div", {}, chip("warn", "waits"))],
      "number",
    ],
  );
  show("endpoints", table([...endpointColumns, ...kinds], rows));
}

function blocking({ blocking, health }: Lane): Child[] {
  if (!blocking || (health === "healthy" && blocking.forMs < blockingAfterMs)) return [];
  return [orderLink(blocking.key, `nonce ${blocking.nonce}`), ` for ${duration(blocking.forMs)}`];
}

function treasury(lane: Lane): Child[] {
  if (!lane.treasury) return [];
  const { paid, dailyCap } = lane.treasury;
  return [h("div", { class: "muted" }, `treasury: paid ${coins(paid)} of ${coins(dailyCap)} coins in 24 h`)];
}

const laneColumns: Column<Lane>[] = [
  ["Health", health],
  ["Chain", (lane) => String(lane.chainId)],
  ["Signer", (lane) => [code(lane.signer), ...treasury(lane)]],
  ["Holder", (lane) => [lane.holder || "none", h("span", { class: "muted" }, ` epoch ${lane.epoch}`)]],
  ["Mode", mode],
  ["Balance, coins", (lane) => ifRead(lane.balance, coins), "number"],
  ["Lasts", (lane) => (lane.lastsMs ? duration(lane.lastsMs) : unknown()), "number"],
  ["Next nonce", (lane) => (lane.unstarted ? unknown() : String(lane.nextNonce)), "number"],
  ["Unmined", (lane) => count(Math.max(lane.nextNonce - lane.minedNonce, 0)), "number"],
  ["Blocked by", (lane) => [...blocking(lane), lane.detail && h("div", { class: "muted" }, lane.detail)], "prose"],
];

function nodes(members: Node[], known: boolean, leader?: string): Element {
  const many = members.length > maxNamedNodes;
  const chips = members
    .filter((node) => !many || (known && !node.healthy))
    .map(({ name, healthy }) => {
      if (name === leader) return h("span", { class: "chip good leader" }, `${name} leader`);
      if (!known) return chip("muted", `${name} unknown`);
      return healthy ? chip("good", name) : chip("bad", `${name} down`);
    });
  const total = known
    ? chip("good", `${members.length - chips.length} up`)
    : chip("muted", `${members.length} unknown`);
  return h("div", { class: "chips" }, many && total, ...chips);
}

/** Names nodes only while their versions differ. */
function builds({ shards, signers, executors }: Status): string {
  const all = [...shards.flatMap(({ stores }) => stores), ...signers, ...executors].filter(({ version }) => version);
  const versions = [...new Set(all.map(({ version }) => version))].sort();
  if (versions.length === 1) return `all version ${versions[0]}`;
  const named = (version?: number) => all.filter((node) => node.version === version).map(({ name }) => name);
  return versions.map((version) => `version ${version}: ${named(version).join(", ")}`).join("; ");
}

function drawLanes(lanes: Lane[], admin: boolean): void {
  const terms = words(byId<HTMLInputElement>("filter").value.toLowerCase()).split(/\s+/);
  const rows = lanes.filter((lane) => {
    const fields = words([lane.health, lane.chainId, lane.signer, lane.holder, lane.mode].join(" ").toLowerCase());
    return terms.every((term) => fields.includes(term));
  });
  rows.sort((a, b) => bySeverity(toneOf(a.health), toneOf(b.health)));
  show("shown", rows.length === lanes.length ? count(lanes.length) : `${count(rows.length)} of ${count(lanes.length)}`);
  show("lanes", table(admin ? [...laneColumns, ["", modeButtons]] : laneColumns, rows));
}

/** Returns how many problems it shows. */
export function drawDashboard(status: Status, lanes: Lane[], lanesProblem?: string): number {
  const found = problems(status);
  if (lanesProblem) found.push({ tone: "warn", title: "Lanes are stale", text: lanesProblem, details: [] });
  const taking = lanes.filter(({ health }) => health === "healthy").length;
  const fine = {
    tone: "good",
    title: "All healthy",
    text: `Every node is up, and ${taking === lanes.length ? "all" : `${count(taking)} of`} ${plural(lanes.length, "lane")} take orders.`,
    details: [],
  };
  const entries = (found.length > 0 ? found : [fine]).map(({ tone, title, text, details }) =>
    h(
      "div",
      { class: `problem ${tone}` },
      h("strong", {}, title),
      h("div", {}, h("p", {}, ...prose(text)), ...details.map((detail) => h("p", { class: "detail" }, detail))),
    ),
  );
  show("problems", ...entries);

  const answered = status.shards.filter((shard) => shard.leader).length;
  const known = answered > 0;
  const partial = known && answered < status.shards.length;
  show(
    "partial",
    partial && `Counts, queues and lanes are of the ${answered} of ${status.shards.length} shards that answer.`,
  );
  const counts = Object.entries(status.counts).map(([state, n]) =>
    h("div", {}, ...facts([[state, known ? count(n) : "–"]])),
  );
  show("counts", ...counts);
  show("throughput", ...chart(throughput, status.history, byId("throughput").clientWidth));
  show("wait", ...chart(wait, status.history, byId("wait").clientWidth));
  show(
    "nodes",
    ...facts(status.shards.map((s) => [`Shard ${s.shard}`, nodes(s.stores, s.leader !== "", s.leader)])),
    ...facts([
      ["Signers", nodes(status.signers, known)],
      ["Executors", nodes(status.executors, known)],
      ["Builds", builds(status)],
    ]),
  );
  const chains = status.chains.map((chain) => {
    const warned = chain.health === "healthy" && faults(status).some(({ chainId }) => chainId === chain.chainId);
    return warned ? { ...chain, health: "degraded" } : chain;
  });
  const admin = status.scope === "admin";
  show("chains", table(admin ? [...chainColumns, ["", modeButtons]] : chainColumns, chains));
  show("queues", table(queueColumns, chains));
  drawHeld(status, admin);
  drawWatches(status.watches ?? []);
  drawEndpoints(chains);
  drawLanes(lanes, admin);
  byId("lanes").classList.toggle("stale", lanesProblem !== undefined);
  return found.length;
}
