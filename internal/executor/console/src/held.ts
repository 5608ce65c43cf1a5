// Draws what keeps due orders from being signed: failing checks, and suspensions.
import { button, covered } from "./actions.ts";
import type { Blocked, Chain, Status, Suspension } from "./api.ts";
import { byId, type Column, chip, code, h, note, show, table } from "./dom.ts";
import { count, duration, instant } from "./format.ts";
import { failure } from "./order.ts";

const blockedColumns: Column<Blocked & Pick<Chain, "chainId">>[] = [
  ["Chain", ({ chainId }) => String(chainId)],
  ["Stops", ({ stops }) => count(stops), "number"],
  ["Oldest", ({ oldestMs }) => duration(oldestMs), "number"],
  ["Call", ({ to, selector }) => (to ? [code(selector), selector && " at ", code(to)] : "various")],
  ["Cause", (blocked) => failure(blocked), "prose"],
];

const suspensionColumns = (admin: boolean): Column<Suspension>[] => [
  ["Name", (s) => [s.name, s.trouble && h("div", { class: "bad" }, s.trouble)], "wraps"],
  ["Chain", ({ chainId }) => String(chainId)],
  ["Covers", covered, "prose"],
  ["Set", ({ set }) => [`by ${set.by}`, note(instant(set.at))]],
  ["", (s) => (s.lifting ? chip("muted", "cancelling its orders") : button(admin ? "lift" : "count", s.name, s.name))],
];

export function drawHeld({ chains, suspensions = [] }: Status, admin: boolean): void {
  const blocked = chains.flatMap(({ chainId, blocked = [] }) => blocked.map((one) => ({ ...one, chainId })));
  byId("blocking").hidden = blocked.length === 0;
  show("blocked", table(blockedColumns, blocked));
  // While no shard answers there are no chains, and nothing is known of suspensions.
  byId("suspending").hidden = chains.length === 0 || (!admin && suspensions.length === 0);
  show("suspend", admin && button("suspend", chains.map(({ chainId }) => chainId).join(), "orders"));
  show(
    "suspensions",
    suspensions.length > 0 ? table(suspensionColumns(admin), suspensions) : note("None is in force."),
  );
}
