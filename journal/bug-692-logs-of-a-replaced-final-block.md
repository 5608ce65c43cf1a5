# Bug 692: a watch never read the logs that replaced final blocks

The simulation found it, in one storm of 2,000.

**What happened.** A [watch's](watching-a-chain.md) cursor passes only final blocks, so it had no handling of reorgs. But a final block can be replaced: the chain halts, and an operator resumes it on the new branch.
A stop that the new branch placed below the cursor was never found, and nothing showed that. The slow round mends only subjects that are known.

**The mend.** The entry that takes final blocks back also takes back the cursors of that chain's watches, and begins a new generation. So the follower starts again there, and every known subject is resolved again, which finds a closing that was undone.
If the fork is below every block that the ledger remembers, nobody knows where it began, and the logs are read from the watch's first block.

**Test.** `TestTheLogsOfFinalBlocksThatAreReplacedAreReadAgain`.
