// The API's objects, named and typed as viem would: camelCase, with bigint for wei, gas and block numbers.

export type Hex = `0x${string}`;
export type Address = Hex;

/** Compares one 32-byte word of an `eth_call`'s result with `value`. */
export type Condition = { to: Address; data: Hex; word?: number; value: bigint } & (
  | { op: "eq" | "ne"; signed?: boolean }
  // A negative margin read as unsigned is huge, so an ordering has no default.
  | { op: "lt" | "lte" | "gt" | "gte"; signed: boolean }
);

export interface NewOrder {
  /** Names one occasion, for ever. Its first `{…}` is its tag. */
  key: string;
  chainId: number;
  to: Address;
  data?: Hex;
  value?: bigint;
  /** Estimated when absent. */
  gasLimit?: bigint;
  /** The most wei that the call may spend on gas. */
  maxFee?: bigint;
  /** Must all hold immediately before signing. */
  preconditions?: readonly Condition[];
  /** The order rests until this is true. */
  trigger?: Condition;
  /** The oldest block that a check may use. */
  minBlock?: bigint;
  /** Default true: a call that would revert fails unsigned. */
  simulate?: boolean;
  /** Keeps one such order per tag in flight at a time. */
  exclusive?: boolean;
  /** Names a set of alternatives within the tag, of which at most one takes effect. */
  oco?: string;
  /** If higher than the saved one, replaces an order that is unsigned and open. */
  revision?: number;
  /** Requires `expiresAt`. */
  notBefore?: Date;
  /** Default: an hour after acceptance, or never with a trigger. */
  expiresAt?: Date;
}

export type State = "waiting" | "queued" | "sent" | "included" | "confirmed" | "failed";
export type Outcome = "succeeded" | "reverted" | "noop";

/** An open set: expect others. */
export type Reason =
  | "precondition_failed"
  | "simulation_reverted"
  | "reverted"
  | "expired"
  | "cancelled"
  | "superseded"
  | "fee_limit"
  | "unincludable"
  | "policy"
  | "nonce_taken"
  | (string & {});

export interface Failure {
  reason: Reason;
  detail: string;
}

/** One signed transaction for the order's nonce. */
export interface Attempt {
  kind: "original" | "fee_bump" | "noop";
  txHash: Hex;
  epoch: number;
  gasLimit: bigint;
  maxFeePerGas: bigint;
  maxPriorityFeePerGas: bigint;
  checkedBlock: bigint;
  checkedBlockHash: Hex;
  at: Date;
}

/** A saved order. A key that was cancelled in advance has none of the other submitted fields. */
export interface Order extends Partial<NewOrder> {
  key: string;
  state: State;
  /** Provisional while the order is `included`. */
  outcome?: Outcome;
  failure?: Failure;
  /** Why an open order's call is being replaced by a no-op. The call may still win. */
  stopping?: Failure;
  /** The order was open when its store went back in time, and waits to be submitted again or released. */
  held?: boolean;
  /** The token that recorded an outside transaction as this order's. */
  adoptedBy?: string;
  /** The check that last sent a triggered order back to rest. */
  lastCheck?: Failure & { blockNumber: bigint; at: Date };
  acceptedAt?: Date;
  endedAt?: Date;
  /** `expiresAt` or its default. */
  deadline?: Date;
  signer?: Address;
  nonce?: number;
  /** The mined attempt's, or else the newest's. */
  txHash?: Hex;
  blockNumber?: bigint;
  blockHash?: Hex;
  gasUsed?: bigint;
  feePaid?: bigint;
  revertReason?: string;
  attempts: Attempt[];
}

/** What a cancellation by prefix did to the orders that it found open. */
export interface CancelSummary {
  cancelled: number;
  /** These are signed. Each gets a no-op, which its call may still beat. */
  mayExecute: number;
  confirmed: number;
}

export interface OrderEvent {
  key: string;
  state: State;
  revision: number;
  at: Date;
  reason?: Reason;
  outcome?: Outcome;
  /** Resumes the stream after this event. */
  cursor: string;
}

/** An RFC 9457 problem document. */
export interface Problem {
  status: number;
  /** Stable. Absent if something other than Kestrel answered, such as a proxy. */
  code?: string;
  detail?: string;
  /** The path of the field at fault, as the API spells it, such as `preconditions[1].op`. */
  field?: string;
  /** The saved order of a 409. */
  order?: Order;
}
