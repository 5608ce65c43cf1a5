# Bug 199: a stop traded at an old price once its update call was deleted

**The problem.** [Bug 193](bug-193-a-move-changes-a-meaning.md)'s author suspected it, and an independent tester, a model, showed it on anvil. A guarded stop at 1,500 rested while its source said 2,000 and the oracle still stored 1,000.
The tester deleted `[[source.update]]` from every file. No file was outvoted, so the stop fired and traded at 1,000, with no warning.

**The rule.** It is that of bug 193: an order keeps the meaning with which it was accepted. That now includes which of its feeds had an update call (`Spec.Updated`).
No carrier can be built without one for each of those, and the order waits as `orders_forbidden`. The call itself may change, as it must when the oracle's fee does.

| Option | Verdict |
|---|---|
| Require an update call for every guarded order that names a source | A venue may take the bytes itself. Not built. |
| Refuse a reload that deletes the call | A restart would still take the file. Not built. |
| One flag for the whole order | An order may name sources of both kinds. Not built. |
| A bit for each feed, in 32 bits | Built first. An order may have 64 preconditions. |
| A list of flags in the spec itself | Built next. Every order took 32 bytes more, which the test of claims' memory noticed. |
| **That list behind a pointer** | Kept |

**One odd file.** A new leader uses its own file until the others have reported, so it could save a guarded stop as plain. That stop would then watch the stored price.
Seven elections under load, with two odd stores, did not show it in 279 stops. It is closed all the same: the executor sends the meaning by its own file, and the leader saves an order that names a source only if they agree.

**Cost.** A byte for each feed, and no gas or calls. While such a change rolls, outvoted executors answer those orders with 503.
While the call is missing, the stored price can still move a stop to `queued`. Nothing is signed, and it rests again once the call is back.

`TestAGuardedOrderWaitsWhileItsUpdateCallIsDeleted` failed before.

## An independent test

An independent tester, a model, deleted, restored and added the call on anvil. No stop that was accepted with it traded at the stored price.

**But one store that lacked the call refused every such order for as long as it led,** 20 of 20 in 40 s, and the 503 blamed each sound executor. A leader took the others' routes only if its guard was outvoted, and update calls belong to a source.
It now takes them in both cases, with each source's calls as most nodes have them. `TestAnOutvotedLeaderTakesTheUpdateCallsOfMostNodes` failed before. On anvil, that leader then saved every stop, and one that was crossed traded at the source's price.
It still warns of `orders_forbidden` by its own file, beside `config_differs`.
