// One run of a job, which all of a script's providers share.
import { Claim } from "./claim.ts";
import type { Kestrel } from "./client.ts";
import { Keys, neverRuns } from "./keys.ts";
import { failureError, type ProviderError, unknownError } from "./provider-errors.ts";
import { wasSigned } from "./receipts.ts";
import { Renewals } from "./renewals.ts";
import { Saved } from "./saved.ts";
import type { Hex, Order } from "./types.ts";

export class Job {
  readonly kestrel: Kestrel;
  readonly keys: Keys;
  readonly claim: Claim;
  readonly saved: Saved;
  readonly orders: Renewals;
  /** The key behind each hash that the script was given. viem reads a receipt again by the hash that it shows. */
  readonly given = new Map<Hex, string>();
  /** The names of the steps whose functions are running. */
  readonly running: string[] = [];

  constructor(kestrel: Kestrel, name: string) {
    this.kestrel = kestrel;
    this.keys = new Keys(kestrel, name);
    this.claim = new Claim(kestrel, this.keys);
    this.saved = new Saved(kestrel, this.keys, this.claim);
    this.orders = new Renewals(kestrel, this.keys, this.saved, this.claim);
  }

  /** Waits until a saved order is signed or has failed. No error in that wait is a verdict on its call. */
  async signed(key: string): Promise<Order> {
    const order = await this.orders.wait(key, { state: "sent" }).catch((cause) => {
      throw unknownError(cause);
    });
    return judged(order);
  }
}

/** Throws if an order has failed, and its call may have run all the same. */
export function judged(order: Order): Order {
  if (!order.failure || neverRuns(order)) return order;
  throw unknownError(
    `${order.key} failed as ${order.failure.reason}, but its call may have run: ask Kestrel's operator`,
  );
}

/** Returns what an order's send throws. One that was signed shows its failure in its receipt, as a wallet's does. */
export const sendError = (order: Order): ProviderError | undefined =>
  order.failure && !wasSigned(order) ? failureError(order.failure) : undefined;
