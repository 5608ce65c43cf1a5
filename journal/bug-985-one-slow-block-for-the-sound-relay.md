# Bug 985: with 12 s blocks, a sound relay beside a dead one got only one block for a call

**Fixed.** An independent tester, a model, found it on real processes.

**How it showed.** On the Ethereum model, one of two relays acknowledged calls and passed none on. About one `once` order in 90 got a no-op as `unincludable`. The sound relay had been sent it only after two blocks, and the third left it out by chance.

**Cause.** A repeat is what moves a call to another relay, and a lane repeated only after a block that had passed the call over. A block that mines other calls of ours can look like a queue, and did not count. The 60 s hold only three such blocks for a call.
That is read from the code and the tester's times of each send. The tester had suspected the blame, which only names the no-op's reason.

**Fix.** On a private chain whose blocks are over 5 s apart, a lane sends its open slots again after every block that leaves the first out. The sound relay then has two of the three blocks.

**Cost.** A lane that really is in a queue checks and sends its open calls once a block, and both relays see more of them. Two skips in a row by the sound relay's builders still cost the try.

**Test.** `TestACallGoesAgainAfterAnySlowBlockThatLeavesItOut` failed first. A scenario in the simulation did not show it, since its first block had room and so counted.
