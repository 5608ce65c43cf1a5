# Bug 60: a leader handed over to voters that could not lead

**Found by** an independent tester, a model. The partial cuts were found earlier, as [lost-links.md](lost-links.md) tells.

**How it showed.** With low disks, a store that was given a larger, empty one never rejoined: the leader handed over to it every 2.5 s, and each new term threw its snapshot away.
A leader with a low disk kept choosing a follower whose disk hung. And replacing the leader could stop the shard for 2 s.

**Cause.** The heir was the first voter by name that answered heartbeats, which takes no disk. And a new member was announced to executors only at the end of a replacement, when it might already lead.

**Fix.** The leader measures how long each store has lacked an entry. An heir must be under 500 ms behind. Members are announced after every entry that is no command, which includes each change of the roster.

**Test.** `TestALeaderHandsOverOnlyToAVoterThatKeepsUp` failed first. The announcement has no test of its own.

**On real processes.** The three cases pass, and two controls. The third control passed 15 of its 16 rounds. Its script then asked to replace a store that had long exited, most likely because its process ID had been reused.

## Partial cuts

A leader that was cut from its only signer or executor waited about 6 s, until the connection closed. Two stores that were cut off together passed the lead between them. One silent node looks the same whether it or the link has failed, and followers heard nothing by which to tell.

Each heartbeat now also sends every other store a pulse. A follower that has had none from a role for three fifths of a lease reports that at once, which is before the leader gives up on it. So the leader may judge by a single node, and its heir is one that really hears.
A single node must stay lost for one more lease, since one that wakes from a pause says at first that it hears nothing.

`TestALeaderThatIsCutFromItsOnlySignerHandsOver` was the open test, and `TestAFollowerWhoseSignerFallsSilentSaysSoAtOnce` tests the other end. On real processes, an order was signed 0.9 s after the leader was cut from its only signer, and 0.5 s after two stores were cut from the executors. The release took 6.9 s and 6.0 s. Pauses of the only signer moved no leader.

**Cost.** Ten small messages a second from each executor and signer to each follower. Builds of version 4 send none, so while the only signer is one, its pause can cause a needless hand-over.
