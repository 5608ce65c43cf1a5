# Bug 376: a rollback to before a known chain had started goes unnoticed

**Mostly fixed in version 8.** [A part is open](#what-is-still-open). It is what remains of [bug 426](bug-426-chain-newer-than-the-snapshot.md).

**How it shows.** Every disk goes back to a moment when no lane of a chain had started: in the cluster's first second, or while that chain had never answered. Following begins at the head, past the lost calls, so repeated keys trade again. Below version 7, that holds for any chain that is newer than the snapshot.

A signing key that the lost history both added and removed is not read either, once every witness has gone back too.

The same goes for a chain that the lost history added, if the configuration goes back with the disks, and the chain is put back only after every other has cleared the restart. An independent tester, a model, saw 10 of 10 keys trade twice that way, in one run.
The ledger then sees just what it sees when a chain is added on any day after a power cut. To halt it, every chain that is ever added with a used key would have to halt. I did not build that.

**Tried and undone.** I halted every such chain whose keys had been used. In some seeds of the simulation the power failed in the first seconds, and the judge called that halt a false alarm. It is one: an imported key may have been used before.

**Left to try.** Finding each key's last transaction, and looking for the cluster's mark. That needs old state, which most endpoints lack.

A second reader, a model, found no sound fix either, and built nothing. The kept state, the head and every nonce are the same whether a lost history used the key or its owner did before. So any rule that reads only those either halts both or neither.
Recording a lane's first nonce before it trades is no help, since the snapshot is from before that record too.

**Tests.** `TestOpenBug376AChainThatWasAddedButNotStartedIsHaltedToo` and `TestOpenBug376AChainThatIsPutBackAfterTheRestartHasClearedIsHalted` are expected to fail.

## Fixed in version 8

No rule that reads only the chain and the kept state can tell the two histories apart, so Kestrel now [asks the operator](used-keys.md). Both tests became cases of `TestAUsedKeyWaitsForAnOperatorWhateverCameBefore`.

A key that the lost history both added and removed is still not read. That has no fix, since nothing that is left holds its address, and is a limit in the guarantees.

## What is still open

[Used keys](used-keys.md) end every case in which a lost call has been mined, or two endpoints show it. A second reader, a model, noted that the rest had been stated as a limit, though nothing shows that no fix exists.
A shard of which no lane had started takes its restart for a first start, and sends no fence. `TestOpenBug376ARollbackToBeforeAnyLaneStartedIsFenced` is expected to fail. Fencing it would charge every new cluster whose stores restart before its first block is read, which may be the right price. That was not tried.
