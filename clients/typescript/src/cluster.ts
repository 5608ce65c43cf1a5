// What operators see and set.
import type { Address, State } from "./types.ts";

export type Mode = "active" | "draining" | "paused";

/** A change leaves out what stays as it is. */
export interface Settings {
  /** `active` and `draining` also clear a halt, which needs `settingsVersion`. */
  mode?: Mode;
  /** Wei per gas, up to the configured ceiling. 0 goes back to that. */
  feeCeiling?: bigint;
  noopFeeCeiling?: bigint;
  /** Changes with each change and each halt. A change that gives one is made only if it is still current. */
  settingsVersion?: string;
}

export interface Diagnosis {
  /** `healthy`, or why no new orders are taken. An open set. */
  health: string;
  why?: string;
  advice?: string;
  detail?: string;
}

/** What a lane and a chain both have. */
export interface Operated extends Settings, Diagnosis {
  chainId: number;
  mode: Mode;
  settingsVersion: string;
  changed?: { by: string; at: Date };
  /** Why it is halted, if it is. */
  halt?: string;
}

export interface Lane extends Operated {
  signer: Address;
  shard: number;
  holder: string;
  epoch: number;
  finalNonce: number;
  minedNonce: number;
  nextNonce: number;
  balance: bigint;
  blocking?: { nonce: number; key: string; forMs: number };
}

export interface Chain extends Operated {
  headBlock: number;
  finalBlock: number;
  queued: number;
}

export interface Node {
  name: string;
  healthy: boolean;
  /** The newest that its build knows. */
  version?: number;
}

export interface Shard {
  shard: number;
  /** Empty, with a `problem`, if the shard did not answer. */
  leader: string;
  problem?: string;
  term: number;
  version?: number;
  stores: Node[];
}

/** A fault that an operator should mend. */
export interface Warning {
  /** An open set. */
  kind: string;
  /** Orders wait, or could be lost, until someone acts. */
  urgent: boolean;
  node?: string;
  chainId?: number;
  detail: string;
  why: string;
  advice: string;
}

export interface Second {
  at: Date;
  accepted: number;
  sent: number;
  confirmed: number;
  failed: number;
  waitP50Ms: number;
  waitP99Ms: number;
}

export interface Status {
  /** The executor that answered. */
  node: string;
  /** `healthy` only while every node is up, every lane takes orders and no warning stands. */
  health: "healthy" | "degraded";
  warnings: Warning[];
  shards: Shard[];
  executors: Node[];
  signers: Node[];
  chains: Chain[];
  counts: Record<State, number>;
  history: Second[];
}
