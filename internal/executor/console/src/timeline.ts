// Draws an order's story: what happened when, and where its time went.
import type { Attempt, EarlierTry, Order, Wait } from "./api.ts";
import { type Child, h, svg, type Tone } from "./dom.ts";
import { count, duration, instant, plural } from "./format.ts";
import { words } from "./problems.ts";

/** A newer cluster may name other causes. */
const causes: Record<string, string> = {
  pause: "its chain or its lanes were paused, draining or halted",
  suspension: "a suspension covered it",
  policy: "the allow list forbade it",
  sibling: "another order of its tag had the turn",
  failing_check: "its check failed",
  trigger: "it was no longer due, as when the price goes back",
  unread: "an outage kept its trigger or its check from being read",
  source: "its source or its watch's resolver gave no answer",
  endpoints: "the RPC endpoints were down or behind",
  quota: "the RPC endpoints' quotas were used up",
  fees: "the chain's price was above its max fee or the ceiling",
  funds: "no signer's balance covered it",
  no_lane: "no lane was ready, as without an executor or a signer",
  no_verdict: "its checks ended without a verdict",
  room: "other orders filled the blocks or the lanes",
  signing: "it was being checked and signed",
  stuck_lane: "blocks left its lane's transactions out",
  block: "it was waiting for a block",
  earlier_try: "an earlier try had no effect",
  reorg: "a reorg undid its block",
  unknown: "not recorded, as before a change of leader",
};
/** Every order waits for these. */
const usual = new Set(["signing", "block"]);

function waitRow({ cause, ms }: Wait, totalMs: number): Element {
  const tone = usual.has(cause) ? "info" : "warn";
  const bar = svg("rect", { width: `${(100 * ms) / totalMs}%`, height: "100%" });
  return h(
    "li",
    {},
    h("span", { class: "number" }, duration(ms)),
    svg("svg", { class: tone, height: 10, "aria-hidden": "true" }, bar),
    h("span", {}, h("strong", {}, words(cause)), Object.hasOwn(causes, cause) && `: ${causes[cause]}`),
  );
}

interface Moment {
  at: Date;
  tone: Tone;
  text: string;
}

const signings: Record<string, string> = { original: "Signed", fee_bump: "Fee raised", noop: "No-op signed" };
const moment = (at: Date | undefined, tone: Tone, text: string): Moment[] => (at ? [{ at, tone, text }] : []);
const signed = (attempts: Attempt[]) =>
  attempts.flatMap(({ at, kind }) => moment(at, kind === "original" ? "info" : "warn", signings[kind] ?? words(kind)));

/** A try in a carrier that has closed ends at that time, which may be after a later try's block. When it was given up is not kept. */
function earlier({ attempts, carrier, open, endedAt, failure }: EarlierTry): Moment[] {
  const reason = words(failure.reason);
  if (!carrier || open) return [...signed(attempts), ...moment(endedAt, "warn", `Try given up: ${reason}`)];
  const [first, ...rest] = signed(attempts);
  return [...moment(first?.at, "warn", `Signed, and later given up: ${reason}`), ...rest];
}

function moments(order: Order): Moment[] {
  const { story, wouldHaveGone, failure, blockNumber, tries = [] } = order;
  const revised = story?.firedRevision === undefined ? "" : `, as revision ${story.firedRevision}`;
  const due =
    story?.firedValue === undefined
      ? "Fell due"
      : `Fired on ${story.firedValue} in block ${count(story.firedBlock ?? 0)}${revised}`;
  return [
    ...moment(order.acceptedAt, "muted", "Accepted"),
    ...moment(story?.dueAt, "info", due),
    ...moment(wouldHaveGone?.at, "warn", "Would have gone, but for a suspension"),
    ...tries.flatMap(earlier),
    ...signed(order.attempts),
    ...moment(
      story?.includedAt,
      "good",
      `Included${blockNumber === undefined ? "" : ` in block ${count(blockNumber)}`}`,
    ),
    ...moment(order.endedAt, failure ? "bad" : "good", failure ? `Failed: ${words(failure.reason)}` : "Confirmed"),
  ].sort((a, b) => a.at.getTime() - b.at.getTime());
}

export function drawTimeline(order: Order): Child[] {
  const { story } = order;
  if (!story) return [];
  const waits = story.waits.toSorted((a, b) => b.ms - a.ms);
  const totalMs = waits.reduce((sum, { ms }) => sum + ms, 0);
  const from = story.firedValue === undefined ? "falling due" : "firing";
  const to = story.includedAt ? "to its block" : order.endedAt ? "to its end" : "until now";
  const lines = moments(order).map(({ at, tone, text }) => {
    const afterMs = at.getTime() - story.dueAt.getTime();
    const after = h("span", { class: "number" }, afterMs > 0 && `+${duration(afterMs)}`);
    return h("li", { class: tone }, after, h("span", {}, text), h("time", { class: "muted" }, instant(at)));
  });
  const unread = `No trigger had been read for ${duration(story.unreadMs ?? 0)} until shortly before, so it may have fired late.`;
  return [
    h(
      "h3",
      {},
      `${duration(totalMs)} from ${from} ${to}`,
      story.failedChecks > 0 && `, with ${plural(story.failedChecks, "failed check")}`,
    ),
    !!story.unreadMs && h("p", { class: "warn" }, unread),
    h("ul", { id: "waits" }, ...waits.map((wait) => waitRow(wait, totalMs))),
    h("h3", {}, "Timeline"),
    h("ol", { id: "timeline" }, ...lines),
  ];
}
