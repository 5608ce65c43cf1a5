// An admin's changes. A button only asks: the change is made by the dialog's own button, on what the dialog has read and shown.
import { ApiError, type Chain, type Lane, type Suspension, type SuspensionList } from "./api.ts";
import { byId, type Child, code, facts, h, prose, show } from "./dom.ts";
import { clock, count, plural } from "./format.ts";
import { change, latest, messageOf, read } from "./session.ts";

interface Question {
  title: string;
  body: Child[];
  /** Makes the change. `field` returns what the form holds under a name. */
  confirm?: (field: (name: string) => string) => Promise<unknown>;
}

const p = (...children: Child[]) => h("p", {}, ...children);

/** A resume sends the version that it has shown, so it cannot clear a halt that has come since. A pause is wanted whatever has. */
async function askMode(path: string, mode: "paused" | "active"): Promise<Question> {
  const now = await read<Chain | Lane>(path);
  const what = "signer" in now ? `the lane ${now.signer} on chain ${now.chainId}` : `chain ${now.chainId}`;
  const setOver = ({ settingsVersion }: Chain | Lane) => change("PATCH", path, { mode, settingsVersion });
  if (mode === "paused") {
    const effect =
      "Only no-ops are signed or sent. Orders are still accepted, and a call that a node holds may be mined.";
    return { title: `Pause ${what}`, body: [p(effect)], confirm: async () => setOver(await read(path)) };
  }
  const title = `Resume ${what}`;
  if (now.halt) {
    const advice = "Find the cause by the runbook, and resume it with `kestrel set`.";
    return { title, body: [p(`It has halted: ${now.halt}`), p(...prose(advice))] };
  }
  const partial = latest.status?.shards.some(({ leader }) => !leader) ? ", in the shards that answered" : "";
  const due = "queue" in now && ` Its queue had ${plural(now.queued, "order")} at ${clock(new Date())} UTC${partial}.`;
  const effect =
    "All that is due goes out, unless a suspension or another pause holds it. So first cancel what should no longer run.";
  return { title, body: [p(effect, due)], confirm: () => setOver(now) };
}

const labelled = (label: string, control: Element) => h("label", {}, h("span", {}, label), control);
const text = (name: string, placeholder: string, more = {}) =>
  h("input", { name, placeholder, autocomplete: "off", spellcheck: "false", ...more });
const choice = (attributes: Record<string, string>, words: string) =>
  h("label", { class: "choice" }, h("input", attributes), words);

/** It names a position, so that a request which is delayed undoes no lift. */
async function suspendAt(position: string, input: object): Promise<unknown> {
  try {
    return await change("POST", `suspensions/add?position=${encodeURIComponent(position)}`, input);
  } catch (error) {
    if (error instanceof ApiError && error.position) return suspendAt(error.position, input);
    throw error;
  }
}

function askSuspension(chainIds: string): Question {
  const chains = ["", ...chainIds.split(",")].map((id) => h("option", {}, id));
  return {
    title: "Suspend orders",
    body: [
      p("They are still accepted and checked, and they still expire. None is signed until you lift it."),
      labelled("Name", text("name", "lower-case letters, digits and hyphens", { required: "" })),
      labelled("Chain", h("select", { name: "chain", required: "" }, ...chains)),
      labelled("Contract", text("contract", "any, or 0x…")),
      labelled("Function", text("function", "any, or such as liquidate(address)")),
      labelled("Keys that start with", text("prefix", "anything")),
      choice({ type: "checkbox", name: "ahead" }, "Ahead: set it even if it matches no order yet"),
    ],
    confirm: (field) =>
      suspendAt("0", {
        name: field("name").trim(),
        chainId: Number(field("chain")),
        contract: field("contract").trim() || undefined,
        function: field("function").trim() || undefined,
        prefix: field("prefix") || undefined,
        ahead: field("ahead") !== "",
      }),
  };
}

export function covered({ contract, selector, prefix }: Suspension): Child[] {
  const parts = Object.entries({ "calls to": contract, function: selector, "keys from": prefix });
  const given = parts.flatMap(([words, value]) => (value ? [h("div", {}, `${words} `, code(value))] : []));
  return given.length > 0 ? given : ["all orders"];
}

/** The counts visit every unsigned order, so they are read once, and only when someone asks. */
async function askLift(name: string, admin: boolean): Promise<Question> {
  const { suspensions, silent: shards = [] } = await read<SuspensionList>("suspensions");
  const named = suspensions.filter((s) => s.name === name);
  const [first] = named;
  const silent = shards.length > 0 && `Shard ${shards.join(" and ")} did not answer.`;
  if (!first) throw new Error(silent || `There is no suspension named ${name} any more.`);
  const counts = named.map((s) => {
    const { covered: all = 0, due = 0, passed = 0, runs = 0, failing = 0, dependents = 0 } = s.stopped ?? {};
    const verdicts = `${count(passed)} passed a check, ${count(failing)} only failed theirs, and ${count(due - passed - failing)} have no verdict`;
    const rows = facts([
      ["Covers", h("div", {}, ...covered(s), ` on chain ${s.chainId}`)],
      ["Have been due", h("span", {}, h("strong", {}, count(due)), due > 0 && `: ${verdicts}`)],
      ["Watches' runs", runs > 0 && `${count(runs)} of those. No lift cancels them: each goes if it is still owed.`],
      ["After those", dependents > 0 && `${count(dependents)} more, which fail if those are cancelled`],
      ["Unsigned in all", count(all)],
    ]);
    return h("dl", { class: "facts" }, ...rows);
  });
  const when = `Counted at ${clock(new Date())} UTC, and more may fall due. `;
  const body = [
    ...counts,
    silent &&
      h("p", { class: "bad" }, `${silent} Its orders are not counted, and it must be lifted again once it is back.`),
    h("p", { class: "muted" }, when, code(`kestrel suspend report ${name}`), " lists them."),
  ];
  if (!admin) return { title: `The suspension ${name}`, body };
  // Shards may differ on what the name covers.
  const setIn = first.setIn.map((_, shard) => Math.max(...named.map((s) => s.setIn[shard] ?? 0)));
  const option = (value: string) => ({ type: "radio", name: "orders", value, required: "" });
  return {
    title: `Lift ${name}`,
    body: [
      ...body,
      choice(
        option("release"),
        "Release those that have been due. Each goes if it passes its check, and nothing else holds it.",
      ),
      choice(
        option("cancel"),
        "Cancel them for good, whatever their checks said, since another keeper may have made their trades.",
      ),
    ],
    confirm: (field) => change("POST", "suspensions/lift", { name, setIn, orders: field("orders") }),
  };
}

const actions = {
  pause: (path: string) => askMode(path, "paused"),
  resume: (path: string) => askMode(path, "active"),
  suspend: askSuspension,
  lift: (name: string) => askLift(name, true),
  count: (name: string) => askLift(name, false),
};
type Action = keyof typeof actions;

const labelOf = (action: string) => action.replace(/^./, (first) => first.toUpperCase());

/** `what` tells it from others for a screen reader. */
export const button = (action: Action, target: string, what: string) =>
  h(
    "button",
    { type: "button", "data-action": action, "data-target": target, "aria-label": `${labelOf(action)} ${what}` },
    `${labelOf(action)}…`,
  );

export function modeButtons(one: Chain | Lane): Child[] {
  const [path, what] =
    "signer" in one
      ? [`lanes/${one.chainId}/${one.signer}`, `lane ${one.signer} on ${one.chainId}`]
      : [`chains/${one.chainId}`, `chain ${one.chainId}`];
  const modes = ("shardModes" in one && one.shardModes) || [one.mode];
  return [
    modes.some((mode) => mode !== "paused") && button("pause", path, what),
    modes.some((mode) => mode !== "active") && button("resume", path, what),
  ];
}

export const asking = byId<HTMLDialogElement>("ask");
const form = byId<HTMLFormElement>("ask-form");
const confirming = byId<HTMLButtonElement>("confirm");
/** What the dialog shows, or is about to. An answer to any other is dropped. */
let current: Partial<Question> = {};

function pose(question: Partial<Question>): void {
  current = question;
  show("ask-title", question.title);
  byId("ask-body").replaceChildren(h("div", {}, ...(question.body ?? [])));
  show("ask-problem");
  confirming.hidden = !question.confirm;
  confirming.disabled = false;
}

document.addEventListener("click", async ({ target }) => {
  const { action, target: named } = target instanceof HTMLButtonElement ? target.dataset : ({} as DOMStringMap);
  if (!action || named === undefined) return;
  const waiting = { title: "Looking…" };
  pose(waiting);
  show("confirm", labelOf(action));
  asking.showModal();
  try {
    const question = await actions[action as Action](named);
    if (current !== waiting) return;
    pose(question);
    form.querySelector<HTMLElement>("input:not([type=radio])")?.focus();
  } catch (error) {
    if (current !== waiting) return;
    show("ask-title", "Nothing was changed");
    show("ask-problem", messageOf(error));
  }
});

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const [mine, fields] = [current, new FormData(form)];
  if (!mine.confirm || confirming.disabled) return;
  confirming.disabled = true;
  try {
    await mine.confirm((name) => String(fields.get(name) ?? ""));
    if (current === mine) asking.close();
  } catch (error) {
    if (current !== mine) pose({ title: mine.title });
    show("ask-problem", messageOf(error));
    confirming.disabled = false;
    asking.showModal(); // A failure is shown even if the dialog was closed meanwhile.
  }
});
byId("dismiss").addEventListener("click", () => asking.close());
