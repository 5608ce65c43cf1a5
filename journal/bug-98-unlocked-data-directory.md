# Bug 98: nothing locked a store's data directory

**Found by** an independent tester, a model.

**How it showed.** `force-recover` on a running store was refused, but had already deleted a file of its state, so that no snapshot or base could be made. Two overlapping restores reported success, and left a store that could not start.

**Cause.** Pebble's own lock comes after Kestrel has tidied the directory, and a restore took none.

**Fix.** A store, `bootstrap`, `force-recover` and `restore` lock the directory itself before they change anything. A preview of a restore works in a directory of its own. A running store of version 4 holds no such lock.

**Test.** `TestADataDirectoryServesOneProcess` failed first.

**On real processes.** Both of the tester's cases and their controls pass. The second restore is now refused, so its script no longer waits for that one to stall.

**Cost.** A refusal takes 2 s, in case the holder is dying.
