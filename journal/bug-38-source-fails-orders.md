# Bug 38: a source's fault failed sound orders

Version 6 replaced the inquiry that this page describes by [an update call](source-update.md).

**Found** by two independent testers, which were models. The case of ever new bad bytes was known, and documented.

## Fixed: adapters that froze on different prices

The oracle stopped, each executor's adapter repeated its own last price, and 40 of 40 orders failed. Any other hash counted as proof that the source moved, and a retry goes to another executor on purpose.

Now only two different answers to one executor, for one part of the order, show that (`evidence/fetches.go`). Every other retry goes back to the first lane, so that an order's own revert still counts soon among many executors.
`TestAdaptersThatFrozeOnDifferentPricesFailNoOrder` fails without the fix. On real processes 40 of 40 wait and then confirm, as in the control.

That held only where each executor has one adapter. A later tester, a model, put two behind one URL, and 20 of 20 sound orders failed.

## Fixed: prices that are too new, and bad signatures

The leader sees the same for these as for an order past its own limit price: a revert with each of several answers. No rule on those verdicts can be right, so the lane that confirms such a revert now makes experiments first (`check/inquiry.go`).

| Experiment | The source is to blame if |
|---|---|
| Run the very same bytes on later blocks, for 3 s and two blocks | They pass. |
| Run the bytes with which the feed's last call was signed, as they are and with one bit changed | Only the changed ones give this revert. |
| Ask the source 16 times at the start and 8 times at the end (since undone, see below) | It goes back to an earlier answer, and at the end still gives one from the start. |

The order then waits for its source, under `source_failing`, and is inquired into again. A condition that reverts with a source's bytes now gets a cross-check too, though two endpoints agree on it.

My first plan was to spoil the failing bytes, and blame the source if the revert stayed the same. But it also stays the same when the contract reverts before it reads the price, as for a closed position, and such an order would have stayed live.
Bytes that were once good tell the two apart.

The leader used to drop a finding that came while the order was being checked again. An inquiry ends on a new block, just when that check begins, so the finding now waits for it.

**Tests.** `TestARevertIsBlamedOnASourceThatCausesIt`, `TestAnOrderWhoseSourceIsToBlameWaitsUnderASteadyWarning` and `TestAFindingThatCrossesACheckStillCounts` are of the fix, and `TestAnOrdersOwnRevertIsConfirmedBesideASoundSource` guards the other side.
The old pin gave the leader only verdicts, which an order's own revert gives too, so the first of these replaces it.

**On real processes** each of the three faults lasted 30 s. 20 of 20 orders waited and then confirmed, where the build before failed all 20.

**Cost.** An order with `append` that reverts for its own cause ends 3 s or two blocks later: after 5.1 s on the simulated chain, where it took 1.7 s. Each inquiry takes up to five more simulations.

**A fault of that fix.** An independent tester, a model, gave a sound source a rate limit, or stray errors. An order past its limit price then never ended, and traded later: one sample that failed threw the whole inquiry away.
Such a sample is now only left out, and a failed fetch for the order's next check no longer voids an inquiry that is under way. A case of `TestAnOrdersOwnRevertIsConfirmedBesideASoundSource`, and `TestAFailedFetchDoesNotVoidAnInquiry`, fail without that. On real processes it fails after 5 to 6 s in both cases.

**The third experiment is undone.** Another independent tester, a model, put two sound adapters behind one URL, each taking a new price every 10 s. Within one inquiry they look just like frozen ones,
so an order past its limit price never ended, and traded later. The release failed it after 2 s. Comparing one inquiry's samples with the next one's might tell them apart, but those can run on different lanes, and it was not built.
A wrong trade is worse than a sound order that fails, so the source is no longer sampled. The case "beside two slow adapters" of `TestAnOrdersOwnRevertIsConfirmedBesideASoundSource` failed first.
On real processes the order now fails after 6 s, and after 5 s beside a rate limit or stray errors.

## Undone: running the call at the price's own time

A signed price names its time, and `eth_call` takes a block's time as an override. So 2fed983f looked in the bytes for a Unix time, and blamed the source if the call reverted at the block's time and passed at that one.
On real processes 20 of 20 orders then waited and confirmed beside prices that were a minute old, and beside frozen adapters behind one URL. The build before failed all 20.

An independent tester, a model, broke it in both directions.

| Case | What happened |
|---|---|
| A sound source's bytes hold only an expiry, and the account is locked for 30 s | The call passed at the expiry, so 20 of 20 stayed live, and traded when the lock ended. |
| The contract subtracts its last use from `block.timestamp`, as funding does | The run at the old time is on today's state, and underflows. 20 of 20 sound orders failed as before. |
| The bytes hold 1,100 of signatures and proofs | Some read as times by chance and hid the true one, so up to 11 of 20 failed. |

I had thought that a pass proves the guess. It proves only that the call depends on time, and an order's own terms may do that too. Trying only earlier times would mend the first case, but not a market that closes and opens again,
and by the second it would seldom help on a venue that is in use. So all of it is removed. Running the bytes on older blocks was weighed and not built: an order for a position that has just closed passes there too.

## Fixed: bad signatures after an election

Only the leader remembered the bytes that were once good, so an election failed every order that waited for such a source. When an inquiry first lacks them, the leader now looks through the lanes' last slots, 4,096 in all, once in a term.
`TestANewLeaderKnowsTheBytesThatWereLastGood` failed first. On real processes the leader was killed while a source signed with a stranger's key: 40 of 40 orders waited and then confirmed, where the build before failed all 40.
The cost is one read of those orders from the leader's disk.

## What is left

Kestrel sees only which bytes give which revert. Where a source's fault and an order's own give the same, it can end both orders or neither. Ending neither lets an order that is past its limit trade later,
and keeps every order for a closed position live, which is [bug 39](bug-39-false-exclusive-stays-live.md)'s harm for a far commoner case.

- **Prices that move, and are all too old. Tried and failed,** in 2fed983f, and no fix is possible without reading the bytes. Fresh bytes revert, the same bytes revert later, and old good ones revert alike.
  An order that the contract refuses after it has checked the signature, and before the age, gives the same in every experiment. `TestOpenBug38PricesThatMoveAndAreAlwaysTooOldFailNoOrder` shows it.
- **A price that is over 3 s and two blocks ahead. Tried and failed,** in the same commit. An inquiry cannot see the bytes pass unless it waits that long, or moves the block's time. Either way an order whose own lock ends meanwhile passes too, and trades.
  `TestOpenBug38PricesThatAreFarAheadFailNoOrder` shows it.
- **Bad signatures with no good bytes to compare,** because the feed has never worked, or not since the last election and not in any lane's last calls before, of which the lanes share 4,096 equally. **No fix is possible** for the first: a contract that always reverts gives the same answer to any bytes that Kestrel can make.
  An independent tester, a model, failed 25 of 25 orders after 1,500 calls on one lane of four, when the manual still promised the shard's last 4,096.
  Reading that many from every lane, which would hold up the leader, and saving good bytes for every feed were **not tried**. `TestOpenBug38BytesThatHaveNeverBeenGoodFailNoOrder` shows it.
- **Frozen adapters behind one URL. Tried and failed:** sampling the source, above, let an order past its limit trade. Having the leader wait for an answer that it has never seen was weighed and **not tried**,
  since it needs many samples from one executor, and an order's own revert would stay live meanwhile. A balancer that moves once looks just like a slow source that moves once, so no fix is possible there.
  `TestOpenBug38FrozenAdaptersBehindOneURLFailNoOrder` and `TestOpenBug38FrozenAdaptersBehindAStickyBalancerFailNoOrder` show them.
