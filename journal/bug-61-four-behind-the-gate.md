# Bug 61: four sound stores stayed behind the gate

**Found by** independent testers, which were models.

**How it showed.** One voter's log disk hung, and three others restarted. In 5 of 13 clusters the shard did not serve within 100 s, even after `store open`. It also stays shut with one voter dead and one link between two others down.

**Cause.** The voter with the hanging disk cannot give a report that binds, so the others declare it absent. It heard of that, and at once outbid its stand-in, which needs no write. The 30 s then began again.

**Fix.** A process does not outbid an absent stand-in while a write of its own has stalled. It does so as soon as the disk answers. That only delays a step which the protocol may take at any time, so the gate's model is unchanged.

**Test.** `TestAVoterWhoseDiskHangsDoesNotKeepFourOthersOut` failed first, and also sees the fifth voter rejoin.

**On real processes.** The tester's case and its control pass.

## The dead link

The tester guessed that it had the same cause. It does not. Each end of the link hears only three of five voters, and three reports are too few to rule out an old disk. The other two open, and are no majority.

While there is no leader, a waiting node now also asks each silent voter through each one that it hears, and the report comes back the same way. Both arrive unchanged, with their senders' incarnations, so to the gate they are messages that were slow. Its rules and its model stay as they were.
Raft's own messages are not passed on.

`TestFourOfFiveOpenBesideOneDeadLink` was the open test, and now runs 20 seeds. On real processes the tester's case served after 30 s, where it had not in 100 s.

**Cost.** A few more messages while a gate waits. Stores of version 4 pass nothing on.
