// Turns the API's judgement into the list at the top of the page: one entry for each cause, worst first.
import type { Status, Warning } from "./api.ts";
import { plural } from "./format.ts";

export interface Problem {
  tone: "bad" | "warn";
  title: string;
  text: string;
  /** Where it was found, and what was found there. */
  details: string[];
}

const maxDetails = 5;

/** Causes that an operator chose, or that pass unaided. Any other, even one that this page predates, is bad. */
const mild = new Set(["starting", "reconciling", "draining", "paused", "degraded"]);

export const toneOf = (health: string) =>
  health === "healthy" ? "good" : mild.has(health.replace(/^partly_/, "")) ? "warn" : "bad";
export const bySeverity = (a: string, b: string) =>
  ["bad", "warn", "good"].indexOf(a) - ["bad", "warn", "good"].indexOf(b);
export const words = (name: string) => name.replaceAll("_", " ");

export const faults = ({ troubles, warnings }: Status) => [...troubles, ...warnings];

const placeOf = ({ node, chainId, signer }: Warning) =>
  [node, chainId && `chain ${chainId}`, signer].filter(Boolean).join(", ");

function subjectOf(found: Warning[]): string {
  if (found.every(({ signer }) => signer)) return plural(found.length, "lane");
  const places = new Set(found.map(placeOf));
  return places.size > 1 ? plural(places.size, "place") : [...places][0] || "Cluster";
}

export function problems(status: Status): Problem[] {
  const causeOf = ({ kind, advice }: Warning) => kind + advice;
  const all = faults(status);
  return [...new Map(all.map((fault) => [causeOf(fault), fault]))]
    .map(([cause, { kind, why, advice }]): Problem => {
      const found = all.filter((fault) => causeOf(fault) === cause);
      const subject = subjectOf(found);
      const details = found
        .map((fault) => [placeOf(fault) !== subject && placeOf(fault), fault.detail].filter(Boolean).join(": "))
        .filter(Boolean);
      if (details.length > maxDetails) details.splice(maxDetails, Infinity, `and ${details.length - maxDetails} more`);
      const tone = found.some(({ urgent }) => urgent) ? "bad" : "warn";
      return { tone, title: `${subject}: ${words(kind)}`, text: `${why} ${advice}`, details };
    })
    .sort((a, b) => bySeverity(a.tone, b.tone));
}
