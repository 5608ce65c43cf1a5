# Bug 116: a reorg of a final block that dropped an outside transaction stopped its lane

**Found by** an independent tester, a model. The last release has it too.

**How it showed.** A call was sent by hand and adopted. A reorg dropped its final block, and the operator resumed the chain. The lane stayed `reconciling` for all 75 s that it was watched.
Five later orders of the lane stayed `confirmed` and `undone` with no trade, and new ones stayed queued.

**Cause.** `skipFinal` gives a nonce that was used outside a slot with no order. The reorg reopens that slot. A no-op could only replace an order's attempt, or take the lane's next nonce, so nothing could fill it.

**Fix,** from version 5. The leader tells the holder of such *vacant* nonces with each block. The holder signs a no-op for each, as for a fence, and the journal takes it although it is below the lane's next nonce.
The holder cannot find them by itself: a slot that it lacks may only be on its way in the stream.

**Tests.** `TestANoopFillsTheNonceOfAnUndoneOutsideTransaction`, and `TestALaneGoesOnAfterAFinalReorgDropsAnOutsideTransaction` in the simulation, failed before the fix.
The simulation's checker knew only fences and probes as no-ops without an order. It now also takes one at a nonce that an outside transaction had used in a final block which the model chain has left.

On processes, the five later orders were mined once each within 8 s of the resumption, and a new one confirmed.

**Cost.** The no-op competes with the transaction that was sent by hand, if nodes still have that. Kestrel lacks its bytes, and cannot send it again.
