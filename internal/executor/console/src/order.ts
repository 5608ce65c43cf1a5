// Draws one order and its history.
import type {
  Attempt,
  Condition,
  EarlierTry,
  Failure,
  Feed,
  Order,
  Place,
  Seat,
  State,
} from "../../../../clients/typescript/src/types.ts";
import { type Child, type Column, chip, code, facts, h, note, orderLink, table } from "./dom.ts";
import { count, duration, exact, instant } from "./format.ts";
import { words } from "./problems.ts";
import { latest } from "./session.ts";
import { drawTimeline } from "./timeline.ts";

const tones = {
  waiting: "muted",
  queued: "info",
  sent: "info",
  included: "info",
  confirmed: "good",
  failed: "bad",
} as const;
const operators = { eq: "=", ne: "≠", lt: "<", lte: "≤", gt: ">", gte: "≥" };

export const stateChip = (state: State) => chip(tones[state], state);
const link = (key: string) => orderLink(key, code(key));
export const failure = (f?: Failure) => f && [words(f.reason), f.detail].filter(Boolean).join(": ");
const place = ({ waitingFor, ahead, eta }: Place) =>
  [`waiting for ${waitingFor}`, `${count(ahead)} ahead`, eta && `signed by about ${instant(eta)}`]
    .filter(Boolean)
    .join(", ");
/** A note that no check has made is of no block. */
const seen = ({ blockNumber, at }: { blockNumber: bigint; at: Date }) =>
  `${blockNumber > 0n ? `block ${count(blockNumber)}, ` : ""}${instant(at)}`;
const feed = (f?: Feed) => f && `“${f.id}” from ${f.source}`;
const condition = (c: Condition) =>
  h(
    "div",
    {},
    `word ${c.word ?? 0} ${operators[c.op]} ${c.value} from `,
    code(c.to),
    h("div", { class: "muted" }, code(c.data)),
    c.append && h("div", { class: "muted" }, `followed by ${feed(c.append)}`),
    c.viewGas !== undefined && h("div", { class: "muted" }, `as a view with ${c.viewGas} gas`),
    c.enforced && h("div", { class: "muted" }, "which the venue enforces"),
  );

/** A lookup by a carrier's hash lists its members. */
function seat({ place, size }: Seat, txHash?: string): Child {
  const text = `member ${place + 1} of ${size}`;
  return txHash ? orderLink(txHash, text) : text;
}

const hashOf = (t: EarlierTry) => t.txHash ?? t.attempts.at(-1)?.txHash;
const tryColumns: Column<EarlierTry>[] = [
  ["Given up", (t) => [failure(t.failure), t.open && h("div", {}, chip("warn", "can still run"))], "prose"],
  ["Signed", (t) => [instant(t.attempts[0]?.at), note(t.endedAt && `until ${instant(t.endedAt)}`)]],
  ["Revision", (t) => String(t.revision), "number"],
  ["Paid, coins", (t) => exact(t.feePaid ?? 0n, 18), "number"],
  [
    "Transaction",
    (t) => [
      code(hashOf(t)),
      h("div", { class: "muted" }, `nonce ${t.nonce} of `, code(t.signer)),
      t.carrier && seat(t.carrier, hashOf(t)),
    ],
    "prose",
  ],
];

function earlierTries({ tries, omitted }: Order): Child[] {
  if (!tries) return [];
  const before = omitted && `${count(omitted.tries)} older skips paid ${exact(omitted.feePaid, 18)} coins.`;
  return [h("h3", {}, "Earlier tries"), before, h("div", { class: "scroll" }, table(tryColumns, tries))];
}

export function attemptColumns(order: Pick<Order, "blockHash" | "txHash">): Column<Attempt>[] {
  const mined = (attempt: Attempt) => order.blockHash !== undefined && attempt.txHash === order.txHash;
  return [
    [
      "Signed",
      (a) => [instant(a.at), h("div", { class: "muted" }, `epoch ${a.epoch}, checked block ${count(a.checkedBlock)}`)],
    ],
    ["Kind", (a) => [`${words(a.kind)} `, mined(a) && chip("good", "mined")]],
    ["Cap / tip, gwei", (a) => `${exact(a.maxFeePerGas, 9)} / ${exact(a.maxPriorityFeePerGas, 9)}`, "number"],
    ["Transaction", (a) => code(a.txHash), "prose"],
  ];
}

/** Draws what a lookup asked for. A hash that was replaced or given up says nothing of how its order has fared since. */
export function drawFound(query: string, order: Order): Child[] {
  const hash = query.trim() !== order.key.trim() && /[\da-f]{64}$/.exec(query.trim().toLowerCase())?.[0];
  const holds = ({ txHash, attempts }: Order | EarlierTry) =>
    [{ txHash }, ...attempts].some((a) => a.txHash === `0x${hash}`);
  if (!hash) return drawOrder(order);
  const earlier = order.tries?.find(holds);
  const own = holds(order) ? order : earlier;
  if (own?.outcome && own.txHash !== `0x${hash}`) return drawReplaced(order.key, own);
  if (own === order) return drawOrder(order);
  const summary = facts([
    ["An earlier try of", link(order.key)],
    [
      "Outcome",
      [earlier?.outcome ?? "not known", earlier?.skipReason && words(earlier.skipReason)].filter(Boolean).join(": "),
    ],
    ["Block", earlier?.blockNumber !== undefined && count(earlier.blockNumber)],
  ]);
  return [
    h("dl", { class: "facts" }, ...summary),
    earlier && h("div", { class: "scroll" }, table(tryColumns, [earlier])),
  ];
}

function drawReplaced(key: string, { nonce, signer, txHash }: Order | EarlierTry): Child[] {
  const summary = facts([
    ["An attempt of", link(key)],
    ["Outcome", "not mined"],
    ["Slot", h("span", {}, `nonce ${nonce} of `, code(signer))],
    ["Mined in its place", code(txHash)],
  ]);
  return [h("dl", { class: "facts" }, ...summary)];
}

/** A pause or an outage holds an order without showing in it. */
function chainTrouble({ chainId }: Order): Child {
  const chain = latest.status?.chains.find((one) => one.chainId === chainId);
  if (!chain || chain.health === "healthy") return undefined;
  return h("span", { class: "warn" }, [words(chain.health), chain.detail].filter(Boolean).join(": "));
}

function drawOrder(order: Order): Child[] {
  const { lastCheck, preconditions = [], postconditions, feePaid, queue, successor, skipReason, carrier } = order;
  const reading = order.triggerReading;
  const paidFor = order.tries ? "over all tries" : `for ${count(order.gasUsed ?? 0)} gas`;
  const summary = facts([
    ["Key", code(order.key)],
    ["State", order.undone ? chip("warn", `${order.state}, but undone`) : stateChip(order.state)],
    [
      "Undone",
      order.undone && "Its final block was reorganised away. Its end may change once its nonce is final again.",
    ],
    ["Priority", order.priority],
    ["Queue", queue && place(queue)],
    ["Its chain", !order.endedAt && chainTrouble(order)],
    ["Held", order.held && "until it is submitted again or released"],
    ["Failure", failure(order.failure)],
    ["Revert data", code(order.failure?.revertData)],
    ["Successor", successor && link(successor)],
    ["Out of turn", order.outOfTurn && `A reorg mined it although ${order.after} had not succeeded.`],
    ["Submitted by", order.submittedBy],
    ["Cancelled by", order.cancelledBy],
    ["Adopted", order.adoptedBy && h("span", {}, code(order.txHash), ` by ${order.adoptedBy}`)],
    ["Shrunk", order.shrunk && h("span", {}, "The archive has its call, its tries and its fee. ", code(order.txHash))],
    ["Stopping", failure(order.stopping)],
    ["Outcome", [order.outcome, skipReason && words(skipReason), order.revertReason].filter(Boolean).join(": ")],
    ["Last check", lastCheck && `${failure(lastCheck)} (${seen(lastCheck)})`],
    [
      "Trigger read",
      reading && `${reading.value} (${seen(reading)}), ${duration(Math.max(Date.now() - reading.at.getTime(), 0))} ago`,
    ],
    ["Would have gone", order.wouldHaveGone && seen(order.wouldHaveGone)],
    ["Accepted", instant(order.acceptedAt)],
    ["Not before", instant(order.notBefore)],
    ["Expires", !order.endedAt && instant(order.deadline)],
    ["Ended", instant(order.endedAt)],
    ["Chain", order.chainId?.toString()],
    ["Slot", order.nonce !== undefined && h("span", {}, `nonce ${order.nonce} of `, code(order.signer))],
    ["Carrier", carrier && h("span", {}, seat(carrier, order.txHash), ", through the guard ", code(carrier.guard))],
    ["Block", order.blockNumber !== undefined && h("span", {}, `${count(order.blockNumber)} `, code(order.blockHash))],
    ["Gas paid", feePaid !== undefined && `${exact(feePaid, 18)} coins ${paidFor}`],
    ["Fee incomplete", order.feeIncomplete && "It may have paid more in a history that the stores have lost."],
  ]);
  const request = facts([
    ["To", code(order.to)],
    ["Value", order.value ? `${exact(order.value, 18)} coins` : undefined],
    ["Gas limit", order.gasLimit !== undefined && count(order.gasLimit)],
    ["Max fee", order.maxFee !== undefined && `${exact(order.maxFee, 18)} coins`],
    ["Data", code(order.data)],
    ["Append", feed(order.append)],
    ["Appended", code(order.appended)],
    ["Trigger", order.trigger && condition(order.trigger)],
    ["Preconditions", preconditions.length > 0 && h("div", {}, ...preconditions.map(condition))],
    ["Postconditions", postconditions && h("div", {}, ...postconditions.map(condition))],
    ["Min block", order.minBlock !== undefined && count(order.minBlock)],
    ["Rearm", order.rearm?.toString()],
    ["Once", order.once && "yes"],
    ["Retry reverts", order.retryReverts?.toString()],
    ["Must be sent by", order.signerNamed && code(order.signer)],
    ["After", order.after && link(order.after)],
    ["OCO set", order.oco],
    ["Exclusive", order.exclusive && "yes"],
    ["Revision", order.revision ? String(order.revision) : undefined],
  ]);
  return [
    h("dl", { class: "facts" }, ...summary),
    ...drawTimeline(order),
    h("h3", {}, "Attempts"),
    order.attempts.length > 0
      ? h("div", { class: "scroll" }, table(attemptColumns(order), order.attempts))
      : order.shrunk
        ? "Any are in the archive."
        : order.tries
          ? "Nothing has been signed since the last try was given up."
          : "Nothing has been signed.",
    ...earlierTries(order),
    request.length > 0 && h("h3", {}, "Request"),
    h("dl", { class: "facts" }, ...request),
  ];
}
