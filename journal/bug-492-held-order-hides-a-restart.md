# Bug 492: a held order hid that the stores may have lost data

**Found by** an independent tester, a model, on real processes. The fix of [bug 445](bug-445-nothing-to-recover.md) left it. **Fixed.**

**How it showed.** An earlier recovery had left an order held, and every node restarted beside a paused chain. `kestrel recover` advised a release, and did not name the chain that had yet to be compared.

**Cause.** That warning replaced only the step `none`.

**Fix.** It replaces `release` too, as a doubt does.

**Test.** `TestAChainThatIsNotComparedIsNotSaidToHaveNothingToRecover` now plays both steps, and failed first.

**Cost.** While a chain stays uncompared, the advice does not name held orders. The answer still counts them.

**Why no judge saw it.** The test played only `none`.
