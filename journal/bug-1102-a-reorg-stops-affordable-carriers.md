# Bug 1102: a reorg can stop carriers that their member could afford

**Open.** The simulation found it, in seed 771026 of `TestGuardedWatchedSeeds` at 90cc2b15.

**How it shows.** A reorg reopens three mined tries of one order with a `max_fee`. All three carriers get no-ops, so their other members go again. No order is lost, and none overpays.

**Cause.** The ledger reopens the tries one at a time, and `reserveFees` gives each half of what is then left, or what its carrier can already cost. The first took 163 of a `max_fee` of 360, though it could cost only 96. The others needed 113 and 125. So the parts came to 401, where the signed carriers could cost 334.

**Left to try.** Give a try that a reorg reopens only what its carrier can already cost. That changes how the ledger applies a command, and such a carrier could then not be bumped. No fix has been built.

**Test.** `TestOpenBug1102AReorgStopsNoCarrierThatItsMembersCanAfford` plays that seed with `KNOWN_BUGS=fail`.
