// The API's objects, named and typed as viem would: camelCase, with bigint for wei, gas and block numbers.
// They are generated from the OpenAPI file. This file adds what that cannot say.
import type * as api from "./types.gen.ts";

export type * from "./types.gen.ts";

export type Hex = `0x${string}`;
export type Address = Hex;

/** Compares one 32-byte word of an `eth_call`'s result with `value`. */
export type Condition = Omit<api.ConditionInput, "op" | "signed"> & { data: Hex } & (
    | { op: "eq" | "ne"; signed?: boolean }
    // A negative margin read as unsigned is huge, so an ordering has no default.
    | { op: Exclude<api.Op, "eq" | "ne">; signed: boolean }
  );

/** An RFC 9457 problem document. It has only a status if something other than Kestrel answered, such as a proxy. */
export interface Problem extends Partial<api.Problem> {
  status: number;
}

/** What a lane and a chain both have. */
export type Operated = Pick<api.Lane, keyof api.Lane & keyof api.Chain>;

/** Whether a lane or a chain takes new orders, and if not, why. */
export type Diagnosis = Pick<Operated, "health" | "why" | "advice" | "detail">;
