# Bug 258: a recovery cannot end while a retired key is in use elsewhere

**Found by** an independent tester, a model. It retired a key by the manual, and had its owner send from it every 0.7 s. After a restore, `resume` was refused 25 times in a row, with any flags. One transaction in each finality is enough.

**Cause.** A recovery watches every retired lane. Any outside transaction bars `resume`, and only a final one can be dismissed.

**Fix,** from version 7. A retired lane is still read, since a witness that is heard later may show that the lost history had put the key back. But only its marked transactions count.

A stolen key also moves its fence with each transaction, and the thief can take its funds. No fence can be promised there. So the operator removes the key from the configuration, and accepts the lane as unwatched. What such a key sends after the recovery began no longer bars `resume`. It still holds any order with the same call, and the lane stays halted.

**Tests.** `TestARecoveryEndsWhileARetiredKeyIsUsedElsewhere` and `TestARecoveryEndsWhileAStolenKeyIsInUseOnceItIsRemoved` failed before. No judge saw it, since retired keys were silent in every test.

**Rerun.** On real processes the first `resume` succeeds. My first fix applied only during the recovery, and the lane halted just after it. It now applies whenever the key is retired. The stolen key was not run on processes.

**Cost.** An order's call that a person sends from a retired key holds nothing during a recovery, as at other times.
