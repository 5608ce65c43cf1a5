# Bug 511: a new trigger that is already true misses a block

**Fixed in version 8.** An independent tester, a model, found it at 713c57ee.

**How it showed.** A liquidation whose condition already held was submitted twice, just after a block. As a precondition it was signed in 2 ms. As a trigger it landed a block later.

**Cause.** The leader told the follower of new triggers only in its answer to an observation, and the follower made one only for a block, or after an idle second.
In a book of over 250 calls the new one then went to the sweep, which reads it from one endpoint and then from two, and looks for each result only every 100 ms.

**Fix.** When a client submits or revises a trigger, the leader wakes the follower. That sends an empty observation, and reads up to 32 of the calls in the answer at once, on two endpoints, whatever their place in the book.
Calls that it has already read at that block are not read again. Both steps are at least 25 ms apart, so a stream of new stops shares its reads.

| Option | Verdict |
|---|---|
| Give every new trigger to a lane for a check | Not built. Nearly all are false, and a check costs ten calls where a read shares two. |
| Send the changes of the book unasked | Not built. It saves a commit. But they are numbered, and a follower of version 7 would drop them, and ask for the whole book after each new stop. |
| **Wake the follower, and let it ask** | Chosen. The message holds nothing, so it may be lost or ignored. |
| Wake it for stops that rest again, too | Not built. One whose check disagrees with its reading would be fired and checked 40 times a second. |
| Put new calls on the shortlist | Not built. One that holds would count as a move of the market, and loading a book would displace the calls that are truly near. |

**Result.** In the tester's script, on a busy machine, the trigger now landed in the same block as the precondition in 5 tries of 5, and was signed after 6 to 33 ms, against 3 to 16. Beside 2,000 resting calls that was 16 to 46 ms.

**What is left.** The follower's read is still one round trip that a precondition does not make, and it waits for a block that is being read.

**Test.** `TestATriggerThatIsAlreadyTrueIsReadAtOnce` was the expected failure. It now allows 50 ms in place of a second, and has a second case with a full book.
