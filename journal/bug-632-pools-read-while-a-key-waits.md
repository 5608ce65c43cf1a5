# Bug 632: a restart that waited for an operator read every pool meanwhile

**Fixed. Found by** an independent tester, a model. After a restart of every store, a chain that waited for [a used key](used-keys.md) spent 212 to 619 RPC units a second on each endpoint. A like one spent 34 to 70. That wait can last for days.

**Cause.** Until a restart is proved, the follower reads each key's nonce, balance and pending nonce every 2 s. For 16 keys that is 480 units a second, by arithmetic. The leader called that off while a fence was under way, and not while it waited for an operator.

**Fix.** It is called off then too. No reading can end that wait, and no order is signed during it. The first reading is still made, and so is another before the restart ends.
A lost call that reaches a pool during the wait is now seen when it is mined, or by that last reading.

**Test.** In `TestARollbackToBeforeAChainStartedTradesNoKeyTwice`, a minute's wait took 28 reads of the pools, and now takes none. The tester's figure was not measured again on real processes.
