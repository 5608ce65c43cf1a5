# Bug 512: stops that cannot run make Kestrel refuse normal orders

**Open.** An independent tester, a model, found it at 713c57ee.

**How it shows.** With 70,000 fired stops that kept failing, every normal order got 429 for as long as that lasted. [Case R8](honest-benchmarks.md) measures it.

**Cause.** Each such stop is queued, checked and sent back to rest, again and again, and counts towards `max_queued` meanwhile.

**Planned.** [Blocked stops](version-8.md#planned) leave the queue, and are read in bulk.

**Test.** `TestOpenBug512StopsThatCannotRunShutOutNoOtherTag` is expected to fail.
