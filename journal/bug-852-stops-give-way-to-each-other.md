# Bug 852: plain stops that revert slept in the queue

**Found by** an independent tester, a model, who also named the fix.

**How it showed.** With 16 keys and endpoints 70 ms away, a price gapped through the limits of 2,000 stops in a cascade. When it came back for 10 s, on an idle cluster, 63 to 178 of them were still queued, and missed it.

**Cause.** A plain stop that reverts is tried from each address before it is blocked. Once that round had lasted about a second, its failure counted as one that awaits a cross-check. Such orders give way while many others wait, for up to a minute at each address.
A stop gets no cross-check, and the others that waited were the same stops.

**Fix.** A stop never gives way. Its round ends by itself, and a [blocked stop](blocked-stops.md) takes no place in the queue.

**Cost.** Behind a quota those rounds now take their checks at once. They were already cut to two addresses while a full batch of orders waits.

**Test.** `TestStopsThatRevertDoNotHoldEachOtherUpInTheirRounds`. On real processes none of the 2,000 now misses the price.
