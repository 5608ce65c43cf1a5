# Bug 235: one endpoint's old balance made the treasury pay again and again

**Found** on real processes by an independent tester, a model.

**How it showed.** The nearest of three endpoints left recent transfers out of its balances. Three top-ups of 4 coins were due, and the treasury made nine or ten.

**Cause.** The stores took each balance from one endpoint. Endpoints were compared only every 20 s, and only if the second was about as near.
The same balance decides whether a lane can pay, whether funds are shown as low, and whether a carrier whose time has passed is given up.

**Fix.** Every balance is now asked of two endpoints, at one block. One that lacks a second is marked, and from version 7 the ledger does not take it.
The follower then has it confirmed in the background. The ledger takes that answer less what the lane has spent since its block. A top-up counts as credited only by an agreed balance from its block or a later one, and a new lane does not start without one.

| Option | Verdict |
|---|---|
| The treasury waits until the balance has risen | Not built. A busy key's need not rise, and the other uses stay on one word. |
| Read balances at the slower endpoint's head, as triggers are | Not built. A balance from before a top-up would be taken for the cursor's, which is this bug. |
| Wait for the second endpoint in each pass | Not built. One that lags would hold up blocks and triggers by as much. |
| Confirm in the background, and count forward | Chosen |

**Test.** In `TestAnEndpointsOldBalanceCausesNoSecondTopUp` the treasury paid six times before. `TestTheStoresTakeNoBalanceOnOneEndpointsWord` failed beside slow and lagging endpoints, and also demands the true balance in the end.
On real processes the tester's case pays 12 coins in 3 top-ups, as its control did.

**Why no judge saw it.** No simulated endpoint was ever wrong about a balance.

**Cost.** One more call for each key and endpoint, whenever accounts are read one by one. While only one endpoint answers, a deposit goes unnoticed.
