# Bug 116 (open): a reorg of a final block that drops an outside transaction stops its lane

**Found by** an independent tester, a model. The last release has it too.

**How it showed.** A call was sent by hand and adopted. A reorg dropped its final block, and the operator resumed the chain. The lane stayed `reconciling` for all 75 s that it was watched.
Five later orders of the lane stayed `confirmed` and `undone` with no trade, and new ones stayed queued.

**Cause.** `skipFinal` gives a nonce that was used outside a slot with no order. The reorg reopens that slot. A no-op can only replace an order's attempt, or take the lane's next nonce, so nothing can fill it.

**No fix was tried.** It was found too late for a change to how nonces are given out. The journal would have to take a no-op for an empty slot below the next nonce, and the holder would have to ask for one.

**What an operator can do.** Send any transaction from the address at that nonce, and resume the chain and the lane. On processes, the five orders were then mined once each, and a new one confirmed.
The adopted order still showed `confirmed` with no trade, which is part of [bug 80](bug-80-beyond-the-fault-model.md).

**Test.** `TestOpenBug116ANoopFillsTheNonceOfAnUndoneOutsideTransaction`.
