# Bug 376: a rollback to before a known chain had started goes unnoticed

**Fixed in version 8,** but for [what looks like a first start](#what-no-sender-can-tell). It is what remains of [bug 426](bug-426-chain-newer-than-the-snapshot.md).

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

## Lost calls that nothing shows

[Used keys](used-keys.md) end every case in which a lost call has been mined, or two endpoints show it. A second reader, a model, noted that the rest had been stated as a limit, though nothing showed that no fix exists.
There were three such ways. Each is now closed by the [restart's fence](restart-fence.md) as it was, or by a refusal. Only the choice of chains has changed.

| The way | From version 8 | Cost | Test |
|---|---|---|---|
| No lane of the shard had started in the kept state, so it took its restart for a first start. | A restart marks every chain that the ledger knows. A first start knows none. | A new cluster whose stores all restart before its first block is read pays for one fence. | `TestARollbackToBeforeAnyLaneStartedIsFenced`, which was the expected failure |
| A newer chain is put back after the others have cleared the restart. | Every chain that is added to a shard that has ever restarted is fenced. | One fence for each new chain, before its first order. No other chain waits. | `TestAChainIsFencedHoweverLongAfterARestartItIsAdded` |
| A key is removed before its nonce has been read. | In a restart, a lane that has not started gets no tombstone, so it is read and waited for like any other. | If its key is used or busy, an operator accepts its nonce or pauses it. | `TestAKeyThatIsRemovedInARestartBeforeItIsReadHoldsUpItsChain` |

I had argued above that a late chain looks like any chain that is added after a power cut, and stopped there. That is true, and matters only if the answer is a halt. A fence is cheap enough to give to both.
The ledger does not keep whether witnesses vouched for a cleared restart, so those count too. That spares a stored field, and covers restarts from before the upgrade.

The last two were tested in the ledger only, since the simulation adds no chain.

## What no sender can tell

Take two histories. In one, a cluster starts for the first time. In the other it starts and signs a call, which waits in a pool that no endpoint shows, and then every disk goes back to before the stores' first entry.
In both the disks are empty, no witness remembers a commit, the files are the same, and every endpoint gives the same nonces and blocks. A sender's acts depend on nothing else, so it acts alike in both.
It can only sign in both, or spend a window of nonces on every key of every new cluster. Kestrel signs. The second history is the founding of a new cluster on the keys of an old one, and the manual says so.

A key or a chain that is still missing is the same case: the ledger and the files are those of a cluster that never had it, and nothing names an address to fence.
A removed key whose nonce has been answered for cannot be fenced, since no signer has it. That is the limit of any [lane that cannot be fenced](restart-fence.md#lanes-that-cannot-be-fenced).
