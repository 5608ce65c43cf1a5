# Bug 477: a quota of under 15 calls a second was never learnt

**Found by** an independent tester, a model, on real processes. Version 6 has it too.

**How it showed.** Three endpoints each fell to 10 calls a second, beside lines of stuck calls. Kestrel went on offering each of them 60 to 150, and few sends got through. Gaps lasted 88 s to over 100 s. With the same limit stated, they lasted 41 s.

**Cause.** An endpoint that takes next to nothing is taken to be in trouble, and not to have a limit. That bound was 15 calls a second, and providers sell less.

**Fix.** It is now 2. A limit that is wrongly learnt so low is dropped within 45 s, like any other.

**Test.** `TestAQuotaOfAFewCallsASecondIsLearnt` failed first, with over 2,000 units refused for each that got through. The tester's case now has gaps of 40 and 42 s at 10 calls a second, and 52 s at 12 on 250 ms blocks.

**Why no judge saw it.** The smallest quota in any test was 25 calls a second.

**Cost.** After a brown-out that let 2 to 15 calls a second through, an endpoint is used sparingly for up to 45 s. In those three runs, 1 to 13 sound calls behind the stuck ones lost a try.
