// The operators' page: keeps the token, polls the API, and says when what it shows is old.
import { asking } from "./actions.ts";
import { ApiError, type Lane, type Status } from "./api.ts";
import { drawDashboard } from "./dashboard.ts";
import { byId, fragmentOf, show } from "./dom.ts";
import { clock } from "./format.ts";
import { lookup } from "./lookup.ts";
import { follow, panel } from "./panel.ts";
import { latest, messageOf, poll, pollMs, read, tokenItem } from "./session.ts";
import { subjectPanel, subjectsPanel } from "./watches.ts";

const staleAfterMs = 4000;

const input = (id: string) => byId<HTMLInputElement>(id);

/** What one token has seen. Replacing it ends its polling. */
interface View {
  status?: Status;
  at?: Date;
  problem?: string;
  lanes: Lane[];
  lanesProblem?: string;
}
let view: View | undefined;
/** What the address named, until there is a token to look it up with. */
let linked: Record<string, string> = {};

function drawFreshness(): void {
  const { at, problem } = view ?? {};
  const stale = problem !== undefined || (at !== undefined && Date.now() - at.getTime() > staleAfterMs);
  const since = at ? `Stale since ${clock(at)} UTC. ` : "";
  show("stale", stale && since + (problem ?? "Waiting for the API to answer."));
  byId("dashboard").classList.toggle("stale", stale);
  if (stale) document.title = "Stale · Kestrel";
}

function draw(): void {
  byId("login").hidden = view !== undefined;
  byId("lookup").hidden = view === undefined;
  byId("dashboard").hidden = view?.status === undefined;
  show("source", view?.status && view.at && `from ${view.status.node} at ${clock(view.at)} UTC`);
  const problems = view?.status ? drawDashboard(view.status, view.lanes, view.lanesProblem) : 0;
  document.title = problems > 0 ? `(${problems}) Kestrel` : "Kestrel";
  drawFreshness();
}

async function refresh(mine: View): Promise<boolean> {
  if (view !== mine) return false;
  const [status, lanes] = await Promise.allSettled([
    read<Status>("status"),
    read<{ lanes: Lane[] }>("lanes?partial=true"),
  ]);
  if (view !== mine) return false;
  if (status.status === "rejected" && status.reason instanceof ApiError && [401, 403].includes(status.reason.status)) {
    signOut(`The token was refused: ${status.reason.message}`);
    return false;
  }
  if (status.status === "rejected") {
    mine.problem = messageOf(status.reason);
  } else {
    Object.assign(mine, { status: status.value, at: new Date(), problem: undefined });
    latest.status = status.value;
    if (lanes.status === "fulfilled") mine.lanes = lanes.value.lanes;
    mine.lanesProblem = lanes.status === "rejected" ? messageOf(lanes.reason) : undefined;
  }
  draw();
  openLinked();
  return true;
}

function signIn(pasted: string): void {
  const token = pasted.trim().replace(/^(?:Bearer\s+)?"?(.*?)"?,?$/i, "$1");
  if (!/^[\x21-\x7e]+$/.test(token)) {
    signOut("A token has only letters, digits and punctuation.");
    return;
  }
  sessionStorage.setItem(tokenItem, token);
  const mine: View = { lanes: [] };
  view = mine;
  draw();
  void poll(() => refresh(mine));
}

function signOut(why: string): void {
  sessionStorage.removeItem(tokenItem);
  view = undefined;
  panel.close();
  asking.close();
  draw();
  show("refusal", why);
  input("token").focus();
}

/** Takes #token=… and what to show, and clears them so that the token stays out of bookmarks and screenshots. */
function takeFragment(): void {
  // A "+" in a token is not a space. The page's own links never contain one unescaped.
  const fragment = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B"));
  history.replaceState(null, "", location.pathname);
  const token = fragment.get("token") ?? (view ? null : sessionStorage.getItem(tokenItem));
  if (token) signIn(token);
  fragment.delete("token");
  linked = Object.fromEntries(fragment);
  if (fragment.size === 0) panel.close();
  if (!view) signOut("");
  else if (view.status) openLinked();
}

function openLinked(): void {
  const { order, watch, subject, state, after } = linked;
  if (order || watch) history.replaceState(null, "", fragmentOf(linked));
  if (order) follow(lookup(order));
  else if (watch) follow(subject ? () => subjectPanel(watch, subject) : () => subjectsPanel(watch, state, after));
  linked = {};
}

function onSubmit(id: string, handle: () => void): void {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handle();
  });
}

onSubmit("login", () => {
  signIn(input("token").value);
  input("token").value = "";
});
onSubmit("lookup", () => location.assign(fragmentOf({ order: input("query").value })));
onSubmit("find-subject", () =>
  location.assign(fragmentOf({ watch: input("watch").value, subject: input("subject").value.trim() })),
);
byId("forget").addEventListener("click", () => signOut(""));
byId("filter").addEventListener("input", draw);
addEventListener("resize", draw);
addEventListener("hashchange", takeFragment);
setInterval(drawFreshness, pollMs);
takeFragment();
