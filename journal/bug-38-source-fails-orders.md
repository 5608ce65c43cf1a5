# Bug 38: a source's fault failed sound orders (partly open)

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

## Fixed: prices that are too old or far ahead, and frozen adapters behind one URL

No experiment on the chain's own blocks tells these from an order that the contract refuses between the signature and the age. But a signed price names its time, and `eth_call` takes a block's time as an override.
So the inquiry now runs the call on the same state at each time that the bytes may name (`check/dating.go`). If it reverts at the block's time and passes at the price's, only the price's age is in its way.
Reading a time from opaque bytes is a guess, so a guess alone decides nothing: only a pass does.

| Weighed, and not built | Why not |
|---|---|
| Run it on older blocks | Their state differs too. An order for a position that has just closed passes there, and would stay live. |
| Try times at growing distances | A contract that takes a price for 5 s leaves a window that such steps miss. |
| Blame the source for any other revert at the other time | Bytes of a signature that look like a time give "too old", so an order past its limit price would stay live. |

An endpoint that ignores the override must not come into dispute with one that obeys it. So such a run has no result but "passed", and its revert contradicts nobody. The runs go in a request of their own, which is tried three times at most.

**Tests.** `TestASourceIsBlamedIfTheCallPassesAtTheTimeThatItsBytesName` failed first. It takes over four tests of the open bug, whose prices now carry a binary time, as real ones do.
`TestACallSeesTheTimeThatItNames` runs on go-ethereum, anvil and the simulator. Four new cases of `TestAnOrdersOwnRevertIsConfirmedBesideASoundSource` guard the other side.

**On real processes** prices were a minute old for 30 s. The build before failed 20 of 20 orders. Now all wait under `source_failing` and then confirm, as they do beside two frozen adapters behind one URL.
Orders past their limit price still fail beside a source that lags by 3 s, also where endpoints refuse overrides.

**Cost.** Up to five more calls for an inquiry, and three times that on nodes without overrides. None if the price is within 2 s of the block.

## Open: bytes that look just like an order's own fault

- **Bad signatures with no good bytes to compare,** because the feed has never worked or the leader is new. A contract that always reverts gives the same answer to any bytes that Kestrel can make, at any time.
  So Kestrel can only end both orders or neither. Ending neither would keep every order for a closed position live until its deadline, which is [bug 39](bug-39-false-exclusive-stays-live.md)'s harm for a far commoner case.
  `TestOpenBug38BytesThatHaveNeverBeenGoodFailNoOrder` shows it. Keeping good bytes in the log would help a new leader, and was not tried.
- **Old or early prices where the new experiment cannot run:** the bytes hold no plain time, or nodes take no block overrides.
  `TestOpenBug38OldPricesThatNameNoPlainTimeFailNoOrder` and `TestOpenBug38OldPricesFailNoOrderWhereNodesCannotChangeTheTime` show it. An order that the old price would not let trade either fails too.
