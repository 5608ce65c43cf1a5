# Bug 211: a leader whose file lacked a chain made no top-ups there

**Found by** seed 640060466 of [the release's sweep](release-6-seeds.md).

**How it showed.** If a slip left a chain out of the leading store's file, orders went on, but no key was topped up. Nor did it look up the top-ups of a lost history. In the seed, one had been mined before a rollback, and its key stayed unknown.

**Cause.** A leader takes a chain's treasury from its own file.

**Fix.** A leader whose file has for 20 s been outvoted in any treasury hands over to a store with the prevailing file. That also covers a wrong cap or target. The heir must be no worse off in disk or connections, so the lead is not passed around.

| Option | Verdict |
|---|---|
| Hand the lead to a store whose file agrees with the others | Chosen |
| Keep the treasury's rules in the ledger | Not built. It changes what is stored, so it would not help before an upgrade's end. |

**Test.** `TestAKeyIsToppedUpThoughTheLeadersFileLacksItsChain`, which was the expected failure. It was not run on real processes.

**Why no judge saw it.** The stories of odd files had no treasury.

**Cost.** One election, and top-ups wait 20 s for it. If every store's file is odd, nothing changes, and `config_differs` names them.
