// Draws one transaction to the guard, and what it did for each member.
import type { Carrier, Rider } from "./api.ts";
import { type Child, type Column, code, facts, h, orderLink, scroll, table } from "./dom.ts";
import { count, exact } from "./format.ts";
import { attemptColumns, stateChip } from "./order.ts";
import { words } from "./problems.ts";

function riderColumns(mined: boolean): Column<Rider>[] {
  const none = mined ? "its try was void by then" : "not mined yet";
  return [
    ["Order", ({ key }) => orderLink(key, code(key)), "prose"],
    [
      "In this carrier",
      ({ outcome, skipReason }) =>
        outcome ? [outcome, skipReason && `: ${words(skipReason)}`] : h("span", { class: "muted" }, none),
    ],
    ["Gas", ({ gasUsed, outcome }) => outcome && count(gasUsed ?? 0), "number"],
    ["Paid, coins", ({ feePaid }) => feePaid !== undefined && exact(feePaid, 18), "number"],
    ["The order now", ({ state }) => stateChip(state)],
  ];
}

/** `asked` is the hash that was looked up. */
export function drawCarrier(carrier: Carrier, asked: string): Child[] {
  const { outcome, blockNumber, feePaid } = carrier;
  const summary = facts([
    ["State", stateChip(carrier.state)],
    ["Outcome", outcome ? [outcome, carrier.revertReason].filter(Boolean).join(": ") : "not mined yet"],
    ["Not mined", outcome && carrier.txHash !== asked && h("span", {}, code(asked), ", since another used its nonce")],
    ["Chain", String(carrier.chainId)],
    ["Slot", h("span", {}, `nonce ${carrier.nonce} of `, code(carrier.signer))],
    ["Guard", code(carrier.guard)],
    ["Block", blockNumber !== undefined && h("span", {}, `${count(blockNumber)} `, code(carrier.blockHash))],
    ["Gas paid", feePaid !== undefined && `${exact(feePaid, 18)} coins for ${count(carrier.gasUsed ?? 0)} gas`],
  ]);
  return [
    h("dl", { class: "facts" }, ...summary),
    h("h3", {}, "Attempts"),
    scroll(table(attemptColumns(carrier), carrier.attempts)),
    h("h3", {}, `Members, ${count(carrier.riders.length)}`),
    h("div", { id: "members", class: "scroll" }, table(riderColumns(outcome !== undefined), carrier.riders)),
  ];
}
