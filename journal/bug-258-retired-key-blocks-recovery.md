# Bug 258: a recovery cannot end while a retired key is in use elsewhere

**Open.** An independent tester, a model, retired a key by the manual, and had its owner send from it every 0.7 s. After a restore, `resume` was refused 25 times in a row, with any flags. One transaction in each finality is enough.

**Cause.** A recovery watches every retired lane. Any outside transaction bars `resume`, and only a final one can be dismissed.

**Test.** `TestOpenBug258ARecoveryEndsWhileARetiredKeyIsUsedElsewhere`. No judge saw it, since retired keys were silent in every test.

**No fix has been tried.** Not watching such a lane looks unsafe: a block is read once, and a witness that is heard later may show that the lost history had put the key back. The likely fix is to go on watching it, and let only its marked transactions count while it is retired for good. A stolen key that is still configured needs the same look.
