// The dialog that follows an order, a carrier or a watch's subjects. The address names what it shows, and never asks for a change.
import { ApiError } from "./api.ts";
import { byId, type Child, show } from "./dom.ts";
import { messageOf, poll } from "./session.ts";

export interface Panel {
  title: string;
  body: Child[];
  /** Nothing that it shows can change any more. */
  settled?: boolean;
}

export const panel = byId<HTMLDialogElement>("order");
/** What the dialog follows. Replacing it ends its polling. */
let following: (() => Promise<Panel>) | undefined;

export function follow(load: () => Promise<Panel>): void {
  following = load;
  show("order-title", "Looking…");
  show("order-problem");
  show("history");
  panel.showModal();
  byId("close").focus(); // A link that has led here is gone.
  let shown: Panel | undefined;
  void poll(async () => {
    if (following !== load) return false;
    const settled = shown?.settled; // An order's last waits are saved just after its end, so it is read once more.
    let error: unknown;
    try {
      shown = await load();
    } catch (thrown) {
      error = thrown;
    }
    if (following !== load) return false;
    show("order-title", shown?.title ?? "Lookup");
    show("order-problem", error !== undefined && (shown ? "Stale. " : "") + messageOf(error));
    show("history", ...(shown?.body ?? []));
    return shown ? !(settled && shown.settled) : error instanceof ApiError && error.mayPass;
  });
}

byId("close").addEventListener("click", () => panel.close());
panel.addEventListener("close", () => {
  if (panel.open) return;
  following = undefined;
  history.replaceState(null, "", location.pathname);
});
