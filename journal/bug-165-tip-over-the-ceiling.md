# Bug 165: a least tip between the two ceilings costs sound calls their tries

**Found** by an independent tester, a model, on real processes. **Open in part.**

**How it showed.** Blocks had room, and miners wanted a tip of 70 gwei for 70 s. Calls could offer 50 gwei, and no-ops 100. All 14 sound calls had no-ops after 42 s, and the next round began. The last release failed all 14.

**Cause.** Only the base fee, or a full block, shows a price over the ceiling. Here each call is left out and its no-op is mined, just as if miners shunned it.

**Mended so far.** A no-op that needed a raise, though it offered more than any call may, starts the clock again. So that case now costs 2 no-ops. `TestATipOverTheCeilingClearsNoLine` failed first.

**What is left.** Each lane still pays a no-op every 25 s. With 12 s blocks a no-op goes to its ceiling in one step, which shows nothing, so the line is still cleared.
`TestOpenBug165ATipOverTheCeilingCostsOnlyTheFirstNonce` shows the first.

**Not built.** The clock could stand while the endpoints suggest a tip over the ceiling. But they may only echo the no-op's own tip, and on a quiet chain a shunned call would then hold its nonce for ever.
