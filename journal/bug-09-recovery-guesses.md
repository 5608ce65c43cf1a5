# Bug 9: a recovery guessed, with no flag

**Found** in earlier work: the manual and [the journal](safe-recovery.md) admitted all three guesses.

| Guess | Fix | Test |
|---|---|---|
| `--unique` and `--in-turn` matched before every client had replayed. A silent client's key with the same call then ran twice. | Each `replay` ends with `POST /v1/recovery/heard`, which the ledger records from version 5. No match is sure until every token that can have submitted has been heard, unless the operator adds `--accept-unheard`. | `TestNoMatchIsUniqueUntilEveryOtherTokenHasReplayed`, `TestAReplayIsHeardOnlyForTheRollbackThatItAnswers` |
| Of a cancelled and an open slice that were both due, the open one was adopted. | That match is `ambiguous`, and the operator names the keys. | `TestEqualSlicesAreSuggestedInTheOrderInWhichTheyWereDue` |
| A key won the `oco` set of every revision with its call. | If the sets differ, the match says so. From version 5 the adoption needs `--revision N` or `--any-revision`. | `TestTheOperatorSaysWhichRevisionsSetIsWon` |

The slices' case failed before the fix. The other tests use what the fix added, so they could not run before it. Two older tests asserted the guesses, and were changed.
The simulation's operator passes `AnyRevision`, so its checker still allows a member to fail by a revision that never ran.

Counting any request of a token as its replay was rejected: a client that merely goes on trading would pass for heard.

## Found in the first fix

Another independent tester, a model, showed a key trading twice behind an `admin` token. Such a token was awaited only if the ledger had seen it submit,
and that record goes back in time with the store. Now every token that may submit is awaited, and the record is gone. The test failed before this.
So other operators' tokens need `--accept-unheard` too, which waives every token. On processes, that case and its control passed.

## Clients that share a token

They counted as one, and the operator's own token was not waited for. The stores cannot know how many processes hold a secret, and the lost history may have been
a client's first contact. A silent one is then the same to them as none, so no rule can wait for it and also ever end. Only the operator knows.

So each client object now names itself when it is heard, and the recovery counts them. No match is `unique` or `in turn` until the operator has said how many there are, with `--clients N`, and that many have been heard.
Waiting for the operator's own token was rejected: an operator who has a token only for that would always need `--accept-unheard`, which waives every client.

`TestNoMatchIsUniqueUntilTheOperatorsCountOfClientsHasReplayed` failed before the fix. `TestEachClientOfATokenIsCountedOnce` and, on processes, `TestNoDefaultStepDoublesATradeOrRunsACancelledOrder` check the count.

**Cost.** Every recovery needs one more flag.
A client that replays with plain requests must add one. A `submit` token without a client must be removed, or waived with the flag.

## A client that restarts

A client's name lasts only as long as its object, so one that restarted counted twice, and stood in for another that was silent.

**Fix.** A program and its restart never run at the same moment, and clients that wait in `replay` all do. The recovery keeps a roll of names, and each waiting client sends back how long it has seen that to be.
A token counts as the most clients that were on the roll and still running at one of its entries. That needs no clock, and a late message of a dead client names only what it had seen alive.

| Rejected | Why |
|---|---|
| A lasting name that the program gives | The default would stay unsafe, and two copies of one deployment would share it. |
| Counting the clients heard in the last seconds | A quick restart falls within any such time. |

**Tests.** `TestAClientThatRestartsAndReplaysAgainIsCountedOnce` failed before the fix. `TestClientsOfATokenCountAsSeveralOnlyIfTheyRanTogether` has the late messages.
`TestEachClientOfATokenIsCountedOnce` stopped each replay before the next, which is just what a restart does. It is now `TestEachWaitingClientOfATokenIsCountedOnce`.
On processes, with two shards, a client that had restarted three times was refused as one of two. A second client, after an election, was counted.

**Cost.** Each waiting client sends one request when others are heard, at most twice a second. A client counts up to half a second later, so `adopt` looks again after 2 s before it refuses.
Clients of one token that replay with plain requests must send the roll back too.

## An upgrade during the recovery

An independent tester, a model, restored a backup of version 4, replayed, and then ran `kestrel upgrade`. Version 4 does not record who was heard, so `adopt` waited for a client that was itself waiting.
The roll now also changes when a shard begins to count, so each waiting client says again that it has replayed. `TestAReplayFromBeforeAnUpgradeIsHeardAfterIt` was written with the fix, and the tester's case passed on processes.
