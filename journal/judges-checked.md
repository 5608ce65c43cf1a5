# Checking the judges that testers changed

A judge or a fault test may be replaced only by one as strict, and someone who did not write the change must check it. Testers had mended the product and changed judges in the same commits.
An independent reviewer, a model, read every such change since b241d33c, and two older ones that their authors had flagged.

## Looser

| Judge | How | Now |
|---|---|---|
| The audit's `nonCarrierNear` and the simulation's `cannotCarryTrial` (72e3ca59) | Any open order that was urgent or had a `max_fee` excused a trial's no-op. | Tightened. An urgent order is an excuse only if no other call was mined in the last 15 s, and one with `max_fee` only while it is unsigned. Each judge has a test that plants both faults. |
| The tips of a flood in `bytes_test.go` (957827d8, 72e3ca59) | Twice the usual tip became five times, then four. No rule asks for that. | The product fails the first bound: [bug 166](bug-166-bidding-for-bytes.md). |
| The bounds of `quota_test.go` | They replaced none, but were fitted to runs. The first time to drain went from 1.5 to 3 times the truth. | The first form fails on some seeds, and so does the bound on refusals: [bug 167](bug-167-quota-not-configured.md). |
| The test of reopened slots (f02d86c6) | It was removed as an open test, though it had passed. That hid a regression. | 7ea1ffe6 had already put it back, as strict. |

The audit is still wider than the product's rule for trials. It counts only calls of the no-op's own lane, since others may be another shard's, and a fault or an election excuses those. It does not ask whether the `max_fee` was too low.
The simulation asks that only of an order with a `gas_limit`, on its first try.

## Rightly changed by a rule

| Judge | Why |
|---|---|
| The audit's `stoodInALine` (7ea1ffe6) | A line is cleared once a no-op is mined and a later nonce is left out. The judge wanted the no-op to be its block's last, so a sound call behind it hid the line. It still wants both in one block, and 25 s of standing still. As before, any no-op counts, even a cancellation's. |
| `spentItsMaxFee` and `termsAllowAnother` (469a9cba) | No call is signed unless `max_fee` covers its whole gas limit, so no try was owed. The eighth on top is the product's own margin, which both judges repeat. |
| The open tests of bugs 24, 53 and 78, now plain (f02d86c6) | They asked for what no sender can do. Each now requires what the guarantees state. |
| The other open tests of bugs 79, 80 and 82, removed (f02d86c6) | Each needs a reorg of a final block, the loss of every witness, a sole endpoint that lies, two that are wrong alike, or a store whose state was altered. Those are outside the fault model. |

The last is the closest call. The model allows a voter with a corrupt disk, and the removed tests changed a stored order in a way that no checksum shows. The guarantees list that as beyond the model.

## As strict, or stricter

- The audit's events, the refused calls that must run on their first try, and the narrower excuse beside nodes that pass nothing on.
- The tests of a tip spike, of a rollback past the upgrade, of marks and of signing keys. The first two had come to show nothing.
- The wait for executors to read a new key (e0ebe4bd), which changes no expectation.
- `learnAWildTip` keeps its floor a second longer, and requires the same. The patch in `sabotage.sh` removes the same safeguard. The simulation's follower takes the product's new size of a read.
- The race detector's 40 minutes (841e6416) bound a whole package, and no test's own limit changed. A hang still fails, 20 minutes later.

## Known faults that had no number

The outage that swaps a tag's orders was described only in [bug 148](bug-148-outage-reorders-a-tag.md). It now has an open test and a row among the known issues. These still have neither:

- Thousands of triggers that need direct calls can be over 60 s late behind a quota, and an endpoint that resets its connection at each override holds plain orders too ([stated calls](stated-calls.md)).
- A call that needs about eight raises tips its whole cap, and a flood on Base delays other tags more than in version 5 ([the first offer](first-offer.md)).
- Two shards sign nothing behind a fifth of the quota that following needs, and a limit takes 25 s to grow tenfold ([one budget](one-budget.md)).

## Runs with the tightened judges

The simulation passed 5,500 seeds. So did the short forms of `mixed`, `stuck-bump`, `stuck-noop`, `liquidation`, `price-source` and `full-chain`.

**`gap-promise` failed one run of two, and the cause [was found later](version-6-sweep.md#tests-that-failed-now-and-then).** The machine was overloaded. The scenario's own wait of 60 s ran out with a lane of chain 9002 at nonce 29 of 32.
The audit found all five promises kept, and no gap over 29 s. That run had 7 no-ops, and the other 71, so few calls stood in its lines at first.
The reviewer's guess is that the scenario counted calls as part of the line which were signed only as the first no-op was mined. The test is unchanged.
