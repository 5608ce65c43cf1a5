// Submits any number of orders, and sends again only those that have no final answer.
import { isFinal, type KestrelError, mayHaveApplied, writeError } from "./errors.ts";
import type { Executors } from "./executors.ts";
import { pause } from "./time.ts";
import type { Order, Problem } from "./types.ts";

const maxOrders = 1000;
/** Keeps a request well under the server's limit. */
const maxBytes = 4 << 20;

/** One order of a batch: saved, or else the error that `submit` would have thrown. */
export type BatchResult =
  { key: string; order: Order; error?: undefined } | { key: string; order?: undefined; error: KestrelError };

export interface Item {
  key: string;
  json: string;
  unsure?: boolean;
  result?: BatchResult;
}

interface BatchReply {
  results?: { order?: Order; error?: Problem }[];
}

/** Splits items into parts that each fit one request. */
export function* split(items: Item[]): Generator<Item[]> {
  let [part, bytes]: [Item[], number] = [[], 0];
  for (const item of items) {
    if (part.length === maxOrders || (part.length > 0 && bytes + item.json.length > maxBytes)) {
      yield part;
      [part, bytes] = [[], 0];
    }
    part.push(item);
    bytes += item.json.length;
  }
  if (part.length > 0) yield part;
}

/** Gives each item its result. */
export async function submitPart(executors: Executors, part: Item[], signal: AbortSignal): Promise<void> {
  for (let failures = 1, open = part; ; failures++) {
    const body = `{"orders":[${open.map((item) => item.json).join()}]}`;
    const ending = await executors.send<BatchReply>({ method: "POST", path: "/v1/orders/batch", body }, signal);
    const answers = ending.reply?.results?.length === open.length ? ending.reply.results : undefined;
    open = open.filter((item, i) => {
      const { order, error } = answers?.[i] ?? {};
      if (order?.key === item.key && !error) {
        item.result = { key: item.key, order };
        return false;
      }
      // A reply that says nothing about this order may still have saved it.
      item.unsure ||= ending.unsure || (error ? mayHaveApplied(error) : ending.reply !== undefined);
      const problem = error ? { ...error, order } : ending.problem;
      const cause = ending.cause ?? (problem ? undefined : "the reply does not match the batch");
      item.result = { key: item.key, error: writeError({ problem, cause, unsure: item.unsure }) };
      return error !== undefined && !isFinal(error);
    });
    if (open.length > 0) await pause(executors.backoffMs(failures), signal);
    if (open.length === 0 || signal.aborted) return;
  }
}
