# A used key does not start unasked

## The problem

A chain is followed from its head, so nothing shows who used a key before its lane started. It may have been the key's owner. It may also have been this cluster, in a history that a rollback of every disk has lost, and then repeated keys trade twice.

Version 7 guessed from the circumstances: a used key halted its chain if the chain was added while a restart was unproved. That guess was wrong both ways. It missed a rollback to before a known chain had started ([bug 376](bug-376-chain-that-had-not-started.md)), and it halted a sound chain beside a dead one ([bug 377](bug-377-false-halt-of-a-new-chain.md)). Mending the second made [bug 491](bug-491-chain-put-back-late.md).
The ledger sees the same in both histories. Only the operator knows which it is in.

## The rule

From version 8, a lane starts by itself only at nonce zero. At any other, it starts once an operator has accepted that very nonce. Lanes that have started are not affected.

| Choice | Why |
|---|---|
| The command names the nonce, and the ledger starts the lane at no other. | A request that is delayed, or repeated after a rollback, then accepts nothing that its sender has not seen. It needs no settings version. |
| **A chain's first lanes start together.** | The rule for single lanes is unsound. If the lost history used one key of two, the other is at nonce zero, starts, and takes the repeat. `TestARollbackToBeforeAChainStartedTradesNoKeyTwice` is that case. |
| A pause does not let the others go. | At first it did, and the manual offered that. An independent tester, a model, followed it after a rollback, and a key traded twice in both runs. Only an acceptance says that the operator knows who used the key. |
| Nor does a removal, or a pause before the key is read. | See [bug 581](bug-581-past-a-used-key.md). |
| On a chain that trades, the other lanes go on. | An import must not stop production. |
| A restart waits for a used key that it is the first to find, and not for one that already waited. | A lost history may have added and accepted the first, and signed calls that no pool shows. Waiting for the second would let a power cut stop a chain until someone came. |
| A recovery starts such a lane by itself. | It must fence it. It calls the lane unwatched, so `resume` needs `--accept-unwatched`, which is the operator's word. |
| The lane waits, and is not halted. | A halted lane has started, so a restart's fence would spend the nonces of a key that may still be someone else's. |
| A waiting lane's pools are not read. | A new lane has every key's pending nonce read on every endpoint for each block, and no block skipped. That is meant for a second, and a person can take days. Its nonce goes into the accounts' fingerprint instead, so a further use is still seen. |
| A lane is quiet unless a quorum shows a transaction pending. | Before, one endpoint's word kept it from starting, which would now hold a whole new chain. See [bug 507](bug-507-one-endpoint-halts-a-restart.md). |
| A new chain still shares an unproved restart's fence. | Its lost calls may all be unmined, with every nonce at zero. Only the halt is gone. |
| `dev` accepts only the keys that it starts with, and each only until its lane has started. | If it went on accepting, it would accept after a rollback too, and nobody could practise one. |

`doctor` reads only the chain, so it lists a running cluster's keys too, in one line that says that started lanes are not affected.

## Cost

One command for each used key on each chain. A new chain signs nothing until those are given, or until a transaction that is pending on one of its keys is mined. `status` names the lane in both cases.

## What is left

Both need a rollback of every disk, and stand in the [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong).

- A key that the lost history added, and that the configuration lacks when the nodes start, is not read. The chain's other lanes can repeat its orders. Nothing that is left holds its address.
- Stores that go back to before their first entry [look new](bug-376-chain-that-had-not-started.md#what-no-sender-can-tell), and send no fence. If none of the lost calls is mined or shown by two endpoints, the keys look unused.

## Tests

`TestAUsedKeyWaitsForAnOperatorWhateverCameBefore` has the three expected failures of bugs 376 and 377. The simulation's checker now refuses any start above zero that no operator has accepted, outside a recovery.
Its keys have always begun at nonces above zero, so its operator accepts those. That rides on the entry which adds the lanes, since a request would have shifted every seed's random draws.

`TestAUsedKeyWaitsForTheCommandThatTheStatusGives` runs the printed command on real processes.

I also ran bug 376 on processes: one chain is down until after the snapshot, one order trades on it, every disk goes back, and the order is repeated. It traded twice on version 7. Now it stays queued, beside one `used_key` lane and three that wait for it.
In another run, a chain with a waiting lane spent about 105 units a second on following, as did a chain beside it with the same keys and none waiting.
