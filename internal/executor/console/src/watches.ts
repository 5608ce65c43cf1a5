// Draws the watches, their subjects, and one subject's runs.
import type { Order, Subject, SubjectPage, SubjectRuns, Watch } from "./api.ts";
import {
  byId,
  type Child,
  type Column,
  chip,
  code,
  facts,
  fragmentOf,
  h,
  note,
  orderLink,
  scroll,
  show,
  table,
} from "./dom.ts";
import { count, instant } from "./format.ts";
import { failure, stateChip } from "./order.ts";
import type { Panel } from "./panel.ts";
import { read } from "./session.ts";

const pageSize = "100";

const tone = (state: string) => (state === "armed" ? "good" : state === "closed" ? "muted" : "warn");
const link = (named: Record<string, string | undefined>, text: Child) => h("a", { href: fragmentOf(named) }, text);
const pathOf = (watch: string) => `watches/${encodeURIComponent(watch)}/subjects`;

function counts({ subjects, removing, definition: { name } }: Watch): Child {
  if (removing) return chip("muted", "being removed");
  const present = Object.entries(subjects).filter(([state, n]) => n > 0 || state === "armed");
  const chips = present.map(([state, n]) => {
    const shown = chip(tone(state), `${count(n)} ${state}`);
    return state === "dropped" ? shown : link({ watch: name, state }, shown); // Those were not kept.
  });
  return h("div", { class: "chips" }, ...chips);
}

function trouble({ trouble, uneven, bad, definition: { name } }: Watch): Child[] {
  const subject = bad && link({ watch: name, subject: bad.subject }, bad.subject);
  return [
    note(trouble),
    note(uneven && "its last change has reached only some shards"),
    bad && h("div", { class: "muted" }, subject, ` is ${bad.state}: ${bad.detail}`),
  ];
}

const watchColumns: Column<Watch>[] = [
  ["Watch", ({ definition: { name } }) => link({ watch: name }, name)],
  ["Chain", ({ definition }) => String(definition.chainId)],
  ["Blocks behind", (watch) => count(watch.lagBlocks), "number"],
  ["Runs", (watch) => count(watch.runs), "number"],
  ["Subjects", counts, "prose"],
  ["Trouble", trouble, "prose"],
];

export function drawWatches(watches: Watch[]): void {
  byId("watched").hidden = watches.length === 0;
  show("watches", table(watchColumns, watches));
  show("watch", ...watches.map(({ definition }) => h("option", {}, definition.name)));
}

export async function subjectsPanel(watch: string, state?: string, after?: string): Promise<Panel> {
  const query = new URLSearchParams({ limit: pageSize, ...(state && { state }), ...(after && { after }) });
  const { subjects, next } = await read<SubjectPage>(`${pathOf(watch)}?${query}`);
  const columns: Column<Subject>[] = [
    ["Subject", ({ subject }) => link({ watch, subject }, code(subject)), "prose"],
    ["State", (s) => [chip(tone(s.state), s.state), note(s.detail)], "wraps"],
    ["Version", (s) => s.version, "wraps"],
    ["Run", ({ run }) => run && orderLink(run, code(run)), "prose"],
  ];
  return {
    title: `Subjects of ${watch}${state ? ` that are ${state}` : ""}`,
    body: [
      subjects.length > 0 ? scroll(table(columns, subjects)) : h("p", {}, next ? "None on this page." : "None."),
      next && h("p", {}, link({ watch, state, after: next }, "Next page")),
    ],
  };
}

const runColumns: Column<Order>[] = [
  ["Run", ({ key }) => orderLink(key, code(key)), "prose"],
  ["State", (run) => [stateChip(run.state), note(failure(run.failure ?? run.lastCheck))], "prose"],
  ["Made", (run) => instant(run.acceptedAt)],
];

export async function subjectPanel(watch: string, asked: string): Promise<Panel> {
  const { subject, runs } = await read<SubjectRuns>(`${pathOf(watch)}/${encodeURIComponent(asked)}`);
  const summary = facts([
    ["Watch", link({ watch }, watch)],
    ["Subject", code(subject.subject)],
    ["State", chip(tone(subject.state), subject.state)],
    ["Cause", subject.detail],
    ["Version", subject.version],
    ["Unchanged since", subject.sinceBlock !== undefined && `block ${count(subject.sinceBlock)}`],
    ["Next run", instant(subject.until)],
  ]);
  return {
    title: "Subject",
    body: [
      h("dl", { class: "facts" }, ...summary),
      h("h3", {}, "Runs, newest first"),
      runs.length > 0 ? scroll(table(runColumns, runs)) : "It has had none.",
    ],
  };
}
