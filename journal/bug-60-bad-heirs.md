# Bug 60: a leader handed over to voters that could not lead

**Partly fixed.** Found by an independent tester, a model. The partial cuts were found earlier, as [lost-links.md](lost-links.md) tells.

**How it showed.** With low disks, a store that was given a larger, empty one never rejoined: the leader handed over to it every 2.5 s, and each new term threw its snapshot away.
A leader with a low disk kept choosing a follower whose disk hung. And replacing the leader could stop the shard for 2 s.

**Cause.** The heir was the first voter by name that answered heartbeats, which takes no disk. And a new member was announced to executors only at the end of a replacement, when it might already lead.

**Fix.** The leader measures how long each store has lacked an entry. An heir must be under 500 ms behind. Members are announced after every entry that is no command, which includes each change of the roster.

**Test.** `TestALeaderHandsOverOnlyToAVoterThatKeepsUp` failed first. The announcement has no test of its own.

**On real processes.** The three cases pass, and two controls. The third control passed 15 of its 16 rounds. Its script then asked to replace a store that had long exited, most likely because its process ID had been reused.

**Still open.** A leader that is cut from its only signer or executor waits about 6 s, until the connection closes. Two stores that are cut from the executors together can pass the lead between them for 4.5 s.
One silent node looks the same whether it or the link has failed, and followers hear no heartbeats by which to tell. The fix is for them to hear some. There was no time for it.
`TestOpenBug60ALeaderThatIsCutFromItsOnlySignerHandsOver` shows the first.
