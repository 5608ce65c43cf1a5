import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

/** A test that asserts the right outcome of an open bug. It must fail, and with the bug's own message. */
export function openBug(bug: number, title: string, failure: RegExp, run: (t: TestContext) => Promise<void>): void {
  test(`open bug ${bug}: ${title}`, async (t) => {
    if (process.env.KNOWN_BUGS === "fail") return run(t);
    await assert.rejects(
      run(t),
      failure,
      "If the bug is fixed, make this a plain test, and update docs/known-issues.md.",
    );
    t.skip("it failed as expected");
  });
}
