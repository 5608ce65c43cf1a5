# Bug 464: viem's hidden retry passed over a remembered failure

**Found by** an independent tester, a model.

**How it showed.** A viem script's estimate got -32000 from its endpoint, and it traded at market. The rerun saw no failure, and traded the limit too.

**Cause.** Each failed estimate uses up one try. viem asks once after -32000, and four times after code 3, which a remembered failure has. So the rerun's second request met a fresh try.

**Fix.** Every failed estimate that counts has a code that viem retries: 3 for a revert, and otherwise -1. A code that it never retries would lose its decoding of reverts, and was not built.

**Tests.** Both cases of "viem's estimate fails in a rerun" failed first. The tester's script has one fill.

**Why no judge saw it.** The stories of estimates all used ethers, which does not retry.

**Cost.** viem takes about 2 s to report such an error, which uses four tries. All runs of a job must keep one `retryCount`.

## The same mistake with `repeats`

The tester's random load then doubled one ethers job of 237. With `repeats`, the retry of a failed send was the next equal call, and that of a failed estimate was the same call's next try. ethers can answer an estimate from its cache, so two runs can meet one failure in different ways.
Both now move on to the next call. "With repeats, a retry is the same call whether a failure came from its estimate or its send" failed first. The load's trace fits this cause, and I did not prove that it had no other.
