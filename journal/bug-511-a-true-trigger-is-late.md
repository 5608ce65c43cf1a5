# Bug 511: a new trigger that is already true misses a block

**Open.** An independent tester, a model, found it at 713c57ee.

**How it shows.** A liquidation whose condition already held was submitted twice, just after a block. As a precondition it was signed in 2 ms. As a trigger it landed a block later.

**Cause.** The follower reads new triggers early only once a block, and otherwise at the next one.

**Planned.** Read a new trigger at once.

**Test.** `TestOpenBug511ATriggerThatIsAlreadyTrueIsReadAtOnce` is expected to fail.
