# Bug 425: the restart's fence skipped a key that was newer than the snapshot

**Found by** an independent tester, a model.

**How it showed.** A key was added after a snapshot, and ten of its calls waited in a public pool. Every disk went back. The client sent the ten orders again, and all traded twice.

**Cause.** A lane starts only once nothing of its key is pending, so the lost calls kept it from starting. The fence waited only for lanes that had started.

**Fix.** The chain waits for such a lane too, in every version, and its warning names it. A lost call that is mined then begins a recovery. Otherwise the lane starts and is fenced.

**Test.** `TestALostCallOfAKeyThatIsNewerThanTheSnapshotHoldsItsChain` failed before. On processes the tester's case trades no key twice, plain or guarded with `once`.

**Why no judge saw it.** The simulation rolled back only to states in which every lane had started.

**Cost.** A key that is still busy elsewhere holds up its chain after a power cut, until it is quiet or its lane is paused.
