// Finds the order or the carrier that some text names.
import { ApiError, type Carrier, type Order } from "./api.ts";
import { drawCarrier } from "./carrier.ts";
import { drawFound } from "./order.ts";
import type { Panel } from "./panel.ts";
import { read } from "./session.ts";

/** A key can look like a hash or have a space at its edge, so the text as typed is tried first. */
async function findOrder(query: string): Promise<Order> {
  const keys = [...new Set([query, query.trim()])].filter((key) => !/^\.{0,2}$/.test(key));
  const paths = keys.map((key) => `orders/${encodeURIComponent(key)}`);
  const hash = /^(?:0x)?([\da-f]{64})$/i.exec(query.trim())?.[1];
  if (hash) paths.push(`transactions/0x${hash}`);
  let why = "";
  let unanswered: unknown;
  for (const path of paths) {
    try {
      return await read<Order>(path);
    } catch (error) {
      // During a recovery no key is said to be unknown, and the text may yet be found as a hash.
      if (!(error instanceof ApiError && [400, 404].includes(error.status))) unanswered ??= error;
      else if (hash) why = ` As a hash: ${error.message}.`;
    }
  }
  throw unanswered ?? new ApiError(404, `No order has the key “${query.trim()}”.${why}`);
}

const ended = ({ state }: Pick<Order, "state">) => state === "confirmed" || state === "failed";

/** Returns what loads the panel. Once it has found something, it keeps to that. */
export function lookup(query: string): () => Promise<Panel> {
  let key: string | undefined;
  let carrierHash: string | undefined;
  return async () => {
    if (!carrierHash) {
      const order = await findOrder(key ?? query);
      if (!order.members) {
        key = order.key;
        return { title: "Order", body: drawFound(query, order), settled: ended(order) && !order.undone };
      }
      carrierHash = `0x${query.trim().slice(-64).toLowerCase()}`; // A carrier's key ends in a hash too.
    }
    const carrier = await read<Carrier>(`carriers/${carrierHash}`);
    const settled = ended(carrier) && carrier.riders.every(ended);
    return { title: "Carrier", body: drawCarrier(carrier, carrierHash), settled };
  };
}
