// Submits any number of orders, and sends again only those that have no final answer.
import { isFinal, type KestrelError, mayHaveApplied, writeError } from "./errors.ts";
import type { Executors } from "./executors.ts";
import { Deadline, pause } from "./time.ts";
import type { Order, Problem } from "./types.ts";

const maxOrders = 1000;
/** Lets a request arrive over the slowest link, well within the time that the server allows. */
const maxBytes = 512 << 10;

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
function* split(items: Item[]): Generator<Item[]> {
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

/**
 * Gives each item its result. Every item is sent before any is sent again, so that a lasting refusal keeps no other
 * from being heard. It gives up only after `timeoutMs` in which no item got a final answer.
 */
export async function submitAll(
  executors: Executors,
  items: Item[],
  timeoutMs: number,
  signal?: AbortSignal,
  history?: string,
) {
  const path = `/v1/orders/batch${history ? `?${new URLSearchParams({ history })}` : ""}`;
  const deadline = new Deadline(timeoutMs, signal);
  for (let failures = 1, open = items; open.length > 0; failures++) {
    const again: Item[] = [];
    for (const part of split(open)) {
      const left = await submitPart(executors, path, part, deadline.signal);
      if (left.length < part.length) deadline.reset(timeoutMs);
      again.push(...left);
    }
    open = again;
    if (open.length > 0) await pause(executors.backoffMs(failures), deadline.signal);
    if (deadline.signal.aborted) break;
  }
  deadline.end();
}

/** Sends one request, and returns the items that must be sent again. */
async function submitPart(executors: Executors, path: string, part: Item[], signal: AbortSignal): Promise<Item[]> {
  const body = `{"orders":[${part.map((item) => item.json).join()}]}`;
  const ending = await executors.send<BatchReply>({ method: "POST", path, body }, signal);
  const answers = ending.reply?.results?.length === part.length ? ending.reply.results : undefined;
  return part.filter((item, i) => {
    const { order, error } = answers?.[i] ?? {};
    if (order?.key === item.key && !error) {
      item.result = { key: item.key, order };
      return false;
    }
    // A reply that says nothing about this order may still have saved it.
    item.unsure ||= ending.unsure || (error ? mayHaveApplied(error, ending.direct) : ending.reply !== undefined);
    const problem = error ? { ...error, order } : (ending.problem ?? item.result?.error?.problem);
    const cause = ending.cause ?? (problem ? undefined : "the reply does not match the batch");
    item.result = { key: item.key, error: writeError({ problem, cause, unsure: item.unsure }) };
    return error !== undefined && !isFinal(error);
  });
}
