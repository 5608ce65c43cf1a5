# Bug 881: behind a small quota, stops that revert stayed queued for minutes

**Found by** a reviewer, a model, in the scheduler's rig, after a tester had seen it once. It was not repeated on real processes.

**How it showed.** At five calls a second, a sound stop behind 3,000 that revert waited 55 s. After 6 s of lost sifts it waited 80 s.

**Cause.** The wait for [a crowd's sifts](blocked-stops.md#a-crowd-that-fires-with-a-cascade) counted the time for which the quota put them off, and so gave up. The stops then went among the failing orders, which did not count as a crowd, so they were not sifted again.

**Fix.** The wait begins when the next sift may be asked for. The failing count towards a crowd, and when sifts are tried again, its stops come back from there together. The two cases now take 13 and 11 s.

**What failed.** The reviewer's trial counted from the last sift that was asked for. Once sifts are [halved](bug-877-sifts-too-dear-for-their-time.md), ever smaller ones keep being asked for, so with no answers it never gave up, and the sound stop waited 277 s. Only an answer that tells something now ends the wait.
Without the recall they came back a few at a time, and the second case took 20 s.

**Cost.** While no sift is answered, a crowd is held for 5 s of every 10, up to three times.

**Test.** `TestACrowdIsSiftedBehindASmallQuotaAndAfterLostSifts`.
