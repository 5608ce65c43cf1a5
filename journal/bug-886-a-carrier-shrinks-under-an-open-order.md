# Bug 886: an open order's hash got 404 once its carrier had shrunk

**Found by** an independent tester, a model. **Fixed** from version 9.

**How it showed.** A guarded stop was skipped, and rested again. After `order_retention` no lookup found it by the hash that it still listed.

**Cause.** A member's hashes and slot lead only to its carrier, which shrank without regard to its members.

**Fix.** A carrier shrinks only once all its members have. A pass shrinks orders before carriers, and a store does not offer a day for a carrier that must wait.

**Not built.** Rows that lead from a hash to each member. They would cost every guarded order a row, for the sake of a few.

**Cost.** A carrier stays whole for as long as any member does. One that version 8 has shrunk is not brought back.

**Test.** `TestACarrierShrinksOnlyAfterItsMembers`.
