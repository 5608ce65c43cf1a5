# Bug 512: stops that cannot run make Kestrel refuse normal orders

**Fixed.** An independent tester, a model, found it at 713c57ee.

**How it showed.** With 70,000 fired stops that kept failing, every normal order got 429 for as long as that lasted. [Case R8](honest-benchmarks.md) measures it.

**Cause.** Each such stop was queued, checked and sent back to rest, again and again, and counted towards `max_queued` meanwhile.

**Fix.** No stop counts towards `max_queued`. Nobody chooses when stops fire, so refusing others for them slows no source of work. They count against `max_waiting`, as they did at rest, so firing changes no total.
Taking out only the stops whose failure is confirmed was rejected: a crowd that has just fired would still shut others out until it had been checked.

**Tests.** `TestStopsThatCannotRunShutOutNoOtherTag` and `TestFiredStopsTakeNoRoomInTheQueue`.
