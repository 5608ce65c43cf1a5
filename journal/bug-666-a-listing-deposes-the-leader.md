# Bug 666: a listing deposed the leader, just after a large cascade had become final

**Fixed.** [Runs of 112,790 stops](where-the-time-goes.md) had needless elections in the audit's first seconds, often two or three in a row. A real chain also finalizes a whole cascade at once, and anyone may then read a journal or a list.

**Cause.** A range read first writes a checkpoint, and wrote it through the memtable, as one batch. With 112,790 changed orders that is a buffer of hundreds of megabytes, which doubles as it grows. Go cannot interrupt such a copy, and they took 100, 230 and 690 ms.
The last allocation also begins a collection, whose worker spins until it can stop that goroutine. With two threads, nothing else ran for 700 ms. The reader then asked the new leader, which had the same checkpoint to write.

**How I knew.** Each election fell within a collection in which the heap did not grow. I first blamed large pages of the journal, and meant to bound them, until an allocation profile showed that they are small. Next I blamed untouched memory, but writing 14 GiB beforehand changed nothing. Go's execution traces of three deposed leaders all showed the copy.

**Fix.** A checkpoint whose orders may take over 16 MiB is written straight to files, as durable ones are. Small ones keep to the memtable, or a client that polls [would fill level 0](write-behind.md).

**On real processes,** with 112,790 stops, five times the gas and one shard, eight of nine runs had needless elections before, and none of eight after. The machines were of one kind, but other ones.

**Test.** `TestARangeReadsCheckpointIsDurableOnlyIfItIsLarge`.
