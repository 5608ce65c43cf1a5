// When a send may follow an earlier one, against scripted orders.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Order } from "../src/index.ts";
import { Turns } from "../src/turns.ts";

/** Each read of the earlier order gets its next state. Returns those that were still to come when the later send went. */
async function statesAfterTheTurn(...states: object[]): Promise<object[]> {
  const turns = new Turns({ wait: async () => ({ key: "a", ...states.shift() }) as Order, pass() {} });
  turns.next().taken("a");
  await turns.next().come();
  return states;
}

const reverted = { state: "included", outcome: "reverted", carrier: { place: 0 } };
const succeeded = { ...reverted, outcome: "succeeded" };

test("a revert ends no turn while an earlier try can still run", async () => {
  assert.deepEqual(await statesAfterTheTurn({ ...reverted, tries: [{ open: true }] }, succeeded), []);
  assert.deepEqual(
    await statesAfterTheTurn(
      { ...reverted, carrier: undefined, signerNamed: true, tries: [{ open: true }] },
      succeeded,
    ),
    [],
  );
});

test("a guarded call whose revert a reorg undoes still runs first", async () => {
  assert.deepEqual(await statesAfterTheTurn(reverted, succeeded), [], "the later call went first");
});

test("a guarded call follows each of several that overlapped", async () => {
  const final: string[] = [];
  const wait = async (key: string, { state }: { state: string }) => {
    if (state === "confirmed") final.push(key);
    return { ...succeeded, key, state: final.includes(key) ? "confirmed" : state } as Order;
  };
  const turns = new Turns({ wait, pass() {} });
  const [a, b] = [turns.next(), turns.next()];
  a.taken("a");
  b.taken("b");
  const after = await turns.next().come();
  for (const key of ["a", "b"]) assert(key === after || final.includes(key), `nothing keeps it behind ${key}`);
});
