# Bug 470: keys traded twice if a lane was paused or halted in the snapshot

**Found by** a model that read [the fence](restart-fence.md), as a [suspicion](suspicions.md). **Fixed.**

**How it showed.** A lane was paused, and a snapshot taken. The lane was resumed and signed ten orders, which a sequencer kept. Every disk then went back, and the client repeated its keys.
On Base's model and real processes, the repeats ran on the other lanes, and then the lost calls ran too: 10 of 10 keys traded twice. With the lane only draining, none did.

**Cause.** The restart's fence passed over a paused or halted lane, because it signs no call. But that was the snapshot's word, and the lost history had ended the pause.

**Fix.** Every lane that has started is fenced and awaited, whatever its mode. A pause has always allowed no-ops, and a recovery's fence already went through one. The same case now trades each key once.

The suspicion was that the lane is later used with no fence. Fencing it when it is resumed would be too late, since the repeats have run elsewhere by then.

**Tests.** `TestALostCallOfAStoppedLaneDoesNotRunBesideItsRepeat` failed first, for a paused lane alone, one of two, and a halted one. `TestAPausedLanesCallIsKeptBackThroughARestartsFence` holds the pause's own promise.

**Cost.** Such a lane pays for a window of no-ops after a power cut, and they compete with any transaction that a person is sending from its key.
If it gets none mined, its chain waits 90 s, where it did not wait at all. That happens if its key is dead, or if the pause keeps back a call that no node holds. A pause no longer ends that wait, which is [bug 350](bug-350-one-lane-holds-up-a-restart.md).

**What is left.** A lane that was paused before it started has no nonce to fence from, and a wait for it has no bound. It is still passed over, within [bug 215](bug-215-rollback-beside-a-down-endpoint.md).

**Why no judge saw it.** It needs a snapshot inside a pause, and a lost call that stays hidden while its repeat runs. No scenario had both.
