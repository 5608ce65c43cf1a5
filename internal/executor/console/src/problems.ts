// Turns the cluster's state into the short list at the top of the page: one entry for each cause, worst first.
import type { Diagnosis, Lane, Node, Status } from "./api.ts";
import { duration, plural } from "./format.ts";

export interface Problem {
  tone: "bad" | "warn";
  title: string;
  text: string;
}

const recentSeconds = 5;
const slowWaitMs = 1000;
const maxDetails = 3;

/** Causes that an operator chose, or that pass unaided. Any other, even one that this page predates, is bad. */
const mild = new Set(["starting", "reconciling", "draining", "paused", "degraded"]);

export const toneOf = (health: string) => (health === "healthy" ? "good" : mild.has(health) ? "warn" : "bad");
export const bySeverity = (a: string, b: string) =>
  ["bad", "warn", "good"].indexOf(a) - ["bad", "warn", "good"].indexOf(b);
export const words = (name: string) => name.replaceAll("_", " ");

function diagnosed(subject: string, { health, why, advice }: Diagnosis): Problem {
  const tone = mild.has(health) ? "warn" : "bad";
  return { tone, title: `${subject}: ${words(health)}`, text: [why, advice].join(" ") };
}

function down(role: string, nodes: Node[], consequence: string): Problem[] {
  const names = nodes.filter((node) => !node.healthy).map((node) => node.name);
  if (names.length === 0) return [];
  const tone = names.length === nodes.length ? "bad" : "warn";
  return [
    {
      tone,
      title: `${names.length} of ${plural(nodes.length, role)} down`,
      text: `${names.join(", ")}. ${consequence}`,
    },
  ];
}

function nodeProblems({ shards, executors, signers }: Status): Problem[] {
  const stores = shards.flatMap(({ shard, leader, problem, stores }): Problem[] => {
    if (!leader) {
      const text = `It accepts and signs nothing. Start all of its stores, and check the network between them. If all their disks are lost, run kestreld restore. (${problem})`;
      return [{ tone: "bad", title: `Shard ${shard} has no leader`, text }];
    }
    const spare = stores.filter((store) => store.healthy).length - (Math.floor(stores.length / 2) + 1);
    return down(
      "store",
      stores,
      `Shard ${shard} ${spare > 0 ? `can lose ${spare} more` : "stops if it loses another"}.`,
    );
  });
  // Only a leader knows who is connected.
  if (!shards.some((shard) => shard.leader)) return stores;
  return [
    ...stores,
    ...down("signer", signers, "Any signer that is up serves every lane."),
    ...down("executor", executors, "Lanes move to the executors that are up."),
  ];
}

function warned({ warnings }: Status): Problem[] {
  const kinds = new Map(warnings.map((warning) => [warning.kind, warning]));
  return [...kinds.values()].map(({ kind, urgent, why, advice }) => {
    const found = warnings.filter((warning) => warning.kind === kind);
    const places = new Set(found.flatMap(({ node, chainId }) => [node, chainId && `chain ${chainId}`]).filter(Boolean));
    const details = [...new Set(found.map(({ detail }) => detail))].slice(0, maxDetails);
    return {
      tone: urgent ? "bad" : "warn",
      title: `${[...places].join(", ") || "Cluster"}: ${words(kind)}`,
      text: `${why} ${advice} (${details.join("; ")})`,
    };
  });
}

function slowness({ history }: Status): Problem[] {
  const worst = Math.max(...history.slice(-recentSeconds).map((second) => second.waitP99Ms));
  if (worst < slowWaitMs) return [];
  const text = `In the last ${recentSeconds} s, the p99 wait to be signed reached ${duration(worst)}. Look for a chain with a queue.`;
  return [{ tone: "warn", title: "Orders are waiting", text }];
}

export function problems(status: Status, lanes: Lane[]): Problem[] {
  const chains = status.chains.filter((chain) => chain.health !== "healthy");
  // A lane that only shares its chain's trouble adds nothing.
  const sick = lanes.filter(
    (lane) => lane.health !== "healthy" && !chains.some((c) => c.chainId === lane.chainId && c.health === lane.health),
  );
  const causes = new Map(sick.map((lane) => [lane.health, lane]));
  return [
    ...nodeProblems(status),
    ...warned(status),
    ...slowness(status),
    ...chains.map((chain) => diagnosed(`Chain ${chain.chainId}`, chain)),
    ...[...causes].map(([health, lane]) =>
      diagnosed(plural(sick.filter((l) => l.health === health).length, "lane"), lane),
    ),
  ].sort((a, b) => bySeverity(a.tone, b.tone));
}
