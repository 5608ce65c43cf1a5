// When a send may follow an earlier one, against scripted orders.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Kestrel } from "../src/index.ts";
import { Turns } from "../src/turns.ts";
import { openBug } from "./knownbug.ts";

/** Each read of the earlier order gets its next state. Returns those that were still to come when the later send went. */
async function statesAfterTheTurn(...states: object[]): Promise<object[]> {
  const turns = new Turns({ wait: async () => ({ key: "a", ...states.shift() }) } as unknown as Kestrel);
  turns.next().taken("a");
  await turns.next().come();
  return states;
}

const reverted = { state: "included", outcome: "reverted", carrier: { place: 0 } };
const succeeded = { ...reverted, outcome: "succeeded" };

test("a revert ends no turn while an earlier try can still run", async () => {
  assert.deepEqual(await statesAfterTheTurn({ ...reverted, tries: [{ open: true }] }, succeeded), []);
});

openBug(221, "a call whose revert a reorg undoes still runs first", /the later call went first/, async () => {
  assert.deepEqual(await statesAfterTheTurn(reverted, succeeded), [], "the later call went first");
});
