// The parts of the API that the page reads.
import { decode } from "../../../clients/typescript/src/json.ts";
import type { Problem, State } from "../../../clients/typescript/src/types.ts";

export interface Diagnosis {
  health: string;
  why?: string;
  advice?: string;
  detail?: string;
}

export interface Lane extends Diagnosis {
  chainId: number;
  signer: string;
  holder: string;
  epoch: number;
  mode: string;
  minedNonce: number;
  nextNonce: number;
  balance: bigint;
  blocking?: { nonce: number; key: string; forMs: number };
}

export interface Chain extends Diagnosis {
  chainId: number;
  mode: string;
  headBlock: number;
  finalBlock: number;
  queued: number;
}

export interface Node {
  name: string;
  healthy: boolean;
}

export interface Shard {
  shard: number;
  leader: string;
  problem?: string;
  term: number;
  stores: Node[];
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
  node: string;
  shards: Shard[];
  executors: Node[];
  signers: Node[];
  chains: Chain[];
  counts: Record<State, number>;
  history: Second[];
}

const timeoutMs = 5000;

/** A reply other than a success, or no reply if `status` is 0. */
export class ApiError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

export async function get<T>(url: string, token: string): Promise<T> {
  let response: Response;
  let body: T & Problem;
  try {
    response = await fetch(url, {
      headers: { authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(timeoutMs),
    });
    body = decode(await response.text());
  } catch {
    throw new ApiError(0, "This executor's API is unreachable. Any other executor serves the same page.");
  }
  if (!response.ok) throw new ApiError(response.status, body.detail ?? `HTTP ${response.status}`);
  return body;
}
