# Bug 1080: after the loss of a region, a guarded cascade drained at a sixth of its rate

**Found** in [the runs across three regions](three-regions.md). **Fixed** by 8139cc31. Nothing was lost, and nothing traded twice.

**How it showed.** The leader's region lost power, and the two that were left were 80 ms apart. The cascade fell from 800 orders a second to 130, with idle lanes, idle providers and room in the blocks.
It stayed there after the region had come back, and rose only once urgent orders stopped coming. The p99 was 333 s, against 166 s with no fault. `status` advised more processors or keys, which would not have helped.
The run with no fault also began at about 200 a second, and needed 30 s to reach 800.

**Cause.** [The window on gas](pacing-carriers.md) shrank whenever a batch took longer than half-way from the least time of any batch to `max_check_age`.
A build that logged each batch showed how. Single urgent orders on lanes near the leader kept that least time at 180 ms, so the mark was 340.
With the window nearly empty, a full carrier took 240 to 270 ms on a near lane, and 320 to 460 on a far one. So distance and size counted as a queue, and the window stayed at 60M to 130M gas. It had been over 200M before the fault.

**Fix.** [Each batch has a mark of its own](a-mark-for-each-batch.md), which follows from how long its check ran at the provider.

**On real processes,** the same fault at full size now gives a p99 of 146 s. The rate still dips to about 450 a second for 20 s, while the new leader learns its window.

**Test.** `TestTheGasWindowTakesOnlyAQueueForOne`, in its case of lanes in three regions. No earlier load had a cascade, distant lanes and urgent orders together.
