# Bug 64: on a slow link neither client finished a batch or a page

**Found by** an independent tester, a model.

**How it showed.** At 5 Mbit/s, `kestrel orders`, `kestrel submit` and `submitBatch` each moved over 12 MB for a job of 1 or 2 MB, and failed after 20 s.

**Cause.** A hedge began every 250 ms or so although bytes were moving, and each try was ended after 5 s. Up to six shared the link.

**Fix.** A reply that is arriving holds hedges back, and times out only after 5 s of silence. It earns that by its bytes, so a trickle does not. An upload cannot be watched: a socket's buffer takes it at once, and `fetch` does not say.
So a batch goes in requests of 512 KiB, each gets one prompt hedge, and the two then get the time that 1 Mbit/s needs.

**Tests.** `TestABatchFinishesOnASlowLink`, `TestAPageFinishesOnASlowLink` and two in the TypeScript `retries.test.ts`, on simulated time. All failed first.

**On real processes.** The page took 1.7 s, as a plain request does. The batch took 5.2 s in Go and 5.4 s in TypeScript, against 3.1 s plain. The control passed.

**Cost.** A large upload on a slow link is still sent twice. If two executors hang together, a full request waits 8 s for the third. Large batches take more requests, whose effect on throughput was not measured.

**A gap in the fix.** An independent tester, a model, found that `kestrel orders` still never finished a page at 1 Mbit/s. Go's reader of a chunked body returns only when the buffer is full, so a moving reply looked silent.
The client now reads 4 KiB at a time, and `TestAChunkedPageFinishesOnASlowLink` failed first. On real processes at 1 Mbit/s, a page of 1 MB took 8.2 s. Before, it failed after 40 s and 5 MB. The control passed.

**A second gap.** Another independent tester, a model, found that `kestrel submit` with its defaults never finished 1,000 orders at 1 or 2 Mbit/s: one limit of 10 s covered them all, and a rerun began at the top.
Without `--timeout`, a batch now also gets the time that its bytes need, up to a minute. `TestABatchHasTheTimeThatASlowLinkNeeds` covers the rule; it was written with it, so the failure was seen on real processes only.
There, at 1 Mbit/s, 6 of 6 runs finished, in 16 to 31 s, and the control took 0.8 s. The cost is that a large file waits that much longer before it reports a dead cluster.
Smaller batches were rejected: one order with a lasting refusal would then keep the later ones from being sent.

**A third gap.** That minute was still too short for large orders. On real processes at 1 Mbit/s, 1,000 orders of 5 KB ended after 70 s with 400 saved, and a rerun begins at the top.
The first answer to each request of a batch now gives it its time again, so a lasting refusal still ends. All 1,000 were then saved, in 163 s. `TestASubmissionsTimeoutIsForEachPart` fails without that.
