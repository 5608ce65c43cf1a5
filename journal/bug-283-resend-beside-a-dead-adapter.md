# Bug 283: a signed call beside one dead adapter took its whole line with it

Found by an independent tester, a model. One executor's price adapter of three answered 503, and the pool forgot that executor's calls. Eight had a precondition with a feed, and ten behind them had none. The lane never moved to a sound adapter, and after 39 s all 18 failed as `unincludable`.

Only unsigned orders told the leader that a source gave no bytes. A recheck that got none was taken for one that the endpoints could not read.

The holder now reports the second such recheck in a row, and the leader moves the lane as it does for unsigned orders. If no adapter has the bytes, each such call is [`delayed`](blame.md) and names its source. It clears no line, so those behind it keep their tries.

`TestASignedCallWhoseCheckLacksItsSource` has both cases. The tester's case now confirms all 18. No scenario had lost a call from the pool beside a dead adapter, and `auditBlame` would now catch the reason.

The fix costs a move of the lane. Such a call is rechecked once a second.
