# Bug 7: a bad report, or an illegal change, stopped every store at each replay

**Found by** an independent tester, a model, with a fuzzer (the two reports). The illegal change was a known limit of the design.

**How it showed.** Every replica applies the same entry, so a panic in the ledger stops all of them, and again at each start.

| Entry | Cause | Fix |
|---|---|---|
| After a start or a leap, fifteen readings of a high nonce and then a low one | `retract` undid the only remembered block, and the next line read the newest of none. | That block is put back, empty. It never holds receipts. |
| A block below the final one, in the same state | `link` started again from it, which left `Final` above the cursor. Two loops then read blocks that were not there. | From version 5 it starts again only at the final block. The loops end at the cursor, in every version. |
| A leap to block 2^64-1, which the new test found | Block numbers wrapped round. | A report with a number past 2^63-1 is refused. |
| Any change that `checkTransition` forbids | It panicked by design. | The step is abandoned, its request is refused, and every chain halts with the order's key. |

The first and third fixes do not wait for version 5. Before, such an entry either panicked, or left a state that a checkpoint
could not hold, so it had no one effect to keep.

**Why an illegal change unwinds.** Having `put` skip the change and return would let its caller go on as if it had been made:
`record` would allocate a nonce that has no transaction. So `mustBeLegal` still unwinds, to `legally`, which wraps each submission,
signature, ruling, adoption and report, and each lane's settling. It catches nothing else. A disk that cannot be read must still stop
its store, and after a runtime error the ledger's indexes cannot be trusted.

**Tests.** `refusals_test.go` has the two reports and an illegal change, and all three panicked before the fix. No command is known to ask for an illegal
change, so that test corrupts an order in memory. `TestReplicasAgreeWhereverTheyRestart` sends nonsense in half of its seeds, at versions 3 to 5,
and checks each chain's and lane's invariants after every entry. After these fixes 1,000 such seeds passed. No sound executor sends these reports,
so there was no case to run on processes.

**Cost.** While an illegal change recurs in a timer or in settling, the leader keeps proposing empty entries, and the work behind it in that queue waits.
