// The operators' page: keeps the token, polls the API, and says when what it shows is old.
import type { Order } from "../../../../clients/typescript/src/types.ts";
import { ApiError, get, type Lane, type Status } from "./api.ts";
import { drawDashboard } from "./dashboard.ts";
import { byId, show } from "./dom.ts";
import { clock } from "./format.ts";
import { drawFound, drawMembers, findOrder } from "./order.ts";

const pollMs = 1000;
const staleAfterMs = 4000;
const tokenItem = "kestrel-token";

const dialog = byId<HTMLDialogElement>("order");
const input = (id: string) => byId<HTMLInputElement>(id);
const read = <T>(path: string) => get<T>(`../v1/${path}`, sessionStorage.getItem(tokenItem) ?? "");
const messageOf = (error: unknown) => (error instanceof Error ? error.message : String(error));

/** What one token has seen. Replacing it ends its polling. */
interface View {
  status?: Status;
  at?: Date;
  problem?: string;
  lanes: Lane[];
  lanesProblem?: string;
}
let view: View | undefined;
/** The order that the dialog follows. Replacing it ends its polling. */
let lookup: { query: string } | undefined;
/** The order that the address named, until there is a token to look it up with. */
let linked: string | null = null;

/** Runs `step` now and a second after each run, until it returns false. A hidden tab asks nothing of the cluster. */
async function poll(step: () => Promise<boolean>): Promise<void> {
  while (document.hidden || (await step())) await new Promise((resolve) => setTimeout(resolve, pollMs));
}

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
  dialog.close();
  draw();
  show("refusal", why);
  input("token").focus();
}

function openOrder(query: string): void {
  const mine = { query };
  lookup = mine;
  show("order-problem");
  show("members");
  show("history", "Looking…");
  history.replaceState(null, "", `#order=${encodeURIComponent(query)}`);
  dialog.showModal();
  let order: Order | undefined;
  void poll(async () => {
    if (lookup !== mine) return false;
    let error: unknown;
    try {
      order = await findOrder(order?.key ?? query, read<Order>);
    } catch (thrown) {
      error = thrown;
    }
    if (lookup !== mine) return false;
    show("order-problem", error !== undefined && (order ? "Stale. " : "") + messageOf(error));
    show("history", ...(order ? drawFound(query, order) : []));
    if (order?.members) show("members", ...drawMembers(order.members));
    if (!order) return error instanceof ApiError && error.mayPass;
    return order.undone === true || (order.state !== "confirmed" && order.state !== "failed");
  });
}

/** Takes #token=… and #order=…, and clears them so that the token stays out of bookmarks and screenshots. */
function takeFragment(): void {
  // A "+" in a token is not a space. The page's own links never contain one unescaped.
  const fragment = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B"));
  history.replaceState(null, "", location.pathname);
  const token = fragment.get("token") ?? (view ? null : sessionStorage.getItem(tokenItem));
  if (token) signIn(token);
  linked = fragment.get("order");
  if (!view) signOut("");
  else if (view.status) openLinked();
}

function openLinked(): void {
  if (linked) openOrder(linked);
  linked = null;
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
onSubmit("lookup", () => openOrder(input("query").value));
byId("forget").addEventListener("click", () => signOut(""));
byId("close").addEventListener("click", () => dialog.close());
byId("filter").addEventListener("input", draw);
dialog.addEventListener("close", () => {
  if (dialog.open) return;
  lookup = undefined;
  history.replaceState(null, "", location.pathname);
});
addEventListener("resize", draw);
addEventListener("hashchange", takeFragment);
setInterval(drawFreshness, pollMs);
takeFragment();
