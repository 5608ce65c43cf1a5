# Bug 895: `kestrel lanes` showed a retired key's old balance

**Found by** an independent tester, a model. After the balance had been moved, the lane still showed 100 coins, and advised setting its mode to active.

**Cause.** Nobody reads a retired key's balance, and the ledger keeps the last one. `status` and the metrics left such lanes out, and the list of lanes did not.

**Fix.** A retired lane has no balance and no advice. It costs nothing.

**Test.** `TestARetiredKeyShowsNoBalance`.
