# Bug 351: a rollback to a version 6 state doubled keys behind relays

**Found by** an independent tester, a model. It was a regression of [bug 215](bug-215-rollback-beside-a-down-endpoint.md).

**How it showed.** Every disk went back to before `kestrel upgrade`, while 30 calls waited at relays. All 15 keys that were repeated traded twice.

**Cause.** [The fence](restart-fence.md) took the place of the wait for relays in every version, but exists only from version 7.

**Fix.** Below version 7, a chain with relays again waits for 25 blocks. `kestrel upgrade` turns that wait into a fence.

**Test.** `TestAVersion6StateOutwaitsWhatRelaysHold` failed with two calls in one slot.

**Rerun.** None of 30 keys trades twice, whether the lost history was at version 6 or 7.

**Why no judge saw it.** The simulation founded every cluster at the newest version. A scenario can now name another.

**Cost.** Until the upgrade, a power cut stops such a chain for 25 blocks. That is part of [bug 350](bug-350-one-lane-holds-up-a-restart.md).
