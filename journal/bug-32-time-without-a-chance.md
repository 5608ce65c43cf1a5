# Bug 32: time in which Kestrel could not act counted towards a no-op

**Fixed** in version 6, by [one clock](one-clock.md). The rest of this page tells of earlier versions.

**Found by** two independent testers, which were models. The case of a paused lane on a halted chain was [known](simulating-full-chains.md).

**How it showed.** A hundred signed calls each needed one bump. For 50 s the chain was paused, or one endpoint was wrong, down or slow, or no signer ran. Up to all 100 ended as `unincludable`, with no bump tried.
With 12 s blocks, endpoints that came back after 60 s without their pools cost 4 or 5 of 12, a tenth of a second after their return.

**Cause.** A block counted as a skip unless the last send had failed. The count knew nothing of signers, checks or a pause, and it booked an outage's blocks in one step. After 40 s the trial no longer needed its raises.
A call that an outage of checks kept back was also taken for one that nodes ignore.

**Fix.** The lane is judged by what it gets done. If it has had no head for 2 s, or has owed its first call a bump or a resend for that long, the count stands still, and blocks made meanwhile never count (`slot/hindrance.go`).
A pause restarts the count for every live call, even ahead of a cancelled one. A recovery needs no exception, since its fence stops the calls ahead of it. No time waives the raises, and late news of many blocks counts as one block's time.

| Option | |
|---|---|
| A flag for each cause: signers, reads, agreement, clocks | Not built. The testers had already found five causes, and each new one would need another. |
| Make it a standing | Not built. Raises depend on the standing, so the owed bump would vanish, and the hindrance with it. |
| **Watch whether what `Decide` asks for is done** | One rule, for causes that nobody has thought of too |

A call whose check alone cannot be read would then wait for ever. So the lane checks another call beside it, and a no-op (`lane/control.go`). If those are answered promptly, and no endpoints are in dispute, the trouble is the call's own obstacle.

**Tests.** `TestTimeInWhichALaneCannotActCostsNoCall` crosses seven outages with three needs on three presets, and 44 of its 63 cases failed first. So did `TestALaneThatCannotActSaysSoAndThenClearsItsGap` and `TestACallWhoseCheckAloneCannotBeReadIsGivenUp`.

**On real processes.** None of 100 failed under a pause, a wrong endpoint, a missing one, slow ones or no signer, nor in the five controls. None of 12 failed after restarted nodes, no signer, or refused reads.
A sound call ahead of a cancelled one outlasted a pause, with blocks and without.

**Cost.** A gap lasts as long as the outage, and the lane shows `stuck`. An order that is cancelled behind a held call ends only after the resume. Calls that all share an unreadable check wait until it mends or they expire.

**What went wrong on the way.** The second check first delayed a no-op, because a slot that rested from its checks rested from its no-op too. Those are now two timers.

## What a tester found in the fix

An independent tester, a model, broke the first version in five ways on real processes. Each new test failed first.

| Find | Cause | Now | On real processes |
|---|---|---|---|
| An outage still counted through takeovers, and cost 4 of 4 | Each new holder counted about 5 s before it noticed. | A holder that has got nothing done takes back what it counted. `TestTakeoversCountNoTimeOfAnOutage` | None lost, with no signer and an election every 10 s |
| A gap with no bound, when the one signer left forbade a bump | That was taken for an outage. | It is the call's obstacle. `TestACallThatTheOnlySignerLeftForbidsIsGivenUp` | 26 s |
| The same, for a failed check that one endpoint would not confirm | The same | A verdict that lacks its second endpoint is compared with another call's too. `TestCallsWhoseContractAloneCannotBeCheckedAreGivenUp` | 24 s |
| The same, for two unreadable calls in a row | The lane compared only with its own last and open calls. | It keeps a call that worked, and the leader gives a stuck lane the last that any lane signed. The same test | 27 s |
| Nodes that validate but pass nothing on cost 4 of 4 | The test transaction is invalid, so its answer shows only that they validate. | If several lanes are refused and nothing is mined, only the first gives up its call. `TestOtherLanesShowWhetherARefusalIsACallsOwn` | **1 of 4 lost** |

The tester also found three of my changed tests looser than they needed to be, and a case missing. The simulation's checker now gives an ignored call 60 s of its own only after about as many as the 60 s can try.

## What a second tester found

Another independent tester, a model, showed that those changes give up sound orders. An executor whose sends all failed kept its lane and lost its call, and when 95% of all sends failed, 1 to 5 of 280 orders were lost.
Another lane's mined transaction counts as proof against a call, even while the holder's own test goes unanswered. It shows only that some executor could send once.

## One rule for refusals

By then four things could speak against a refused call: the answer for the lane's last transaction, that for a decoy, another lane's mined transaction, and a turn among refused lanes. Each showed something else than what mattered,
which is whether nodes would take a valid transaction of this sender from this holder. So all four are gone, and the lane asks just that. It signs a no-op behind its last slot, and a refusal counts only while nodes take that probe (`lane/refusal.go`).

| Option | |
|---|---|
| A probe from a free lane | Not built. It needs a second key and a move of that lane to the same holder, and says nothing of a sender that nodes refuse altogether. |
| Any later call of the lane as the probe | Not built. A node that passes nothing on still says "already known" of one that it took before. |
| **A no-op behind the lane's last slot** | It ends no order, works with one key, and needs nothing of the leader. |

The call and the probe each go alone, since a gateway may refuse a whole request for one transaction. Then all go together, which finds a line of refused calls at once.

**Tests.** `TestAnOutageOfSendsCostsOneProbeAndNoCall`, `TestAHolderWhoseSendsAllFailSaysSo`, and in the simulation `TestNodesThatValidateAndPassNothingOnCostNoCall`. They replace two pins, whose inputs no longer exist.

**On real processes.** Behind nodes that validate and pass nothing on for 45 s, 1 of 4 orders was lost before, and none after. With 95% of sends failing, none of 280 was lost.

**Cost.** An outage of sends alone that lasts 2 s costs each busy lane one no-op. Before version 5 the ledger takes no probe, so a refused call waits for its expiry until `kestrel upgrade` has run.
**My first version** also signed a probe when the whole link was cut, which `TestATakeoverChecksAgainBeforeItResends` noticed. The 2 s now count only while reads are answered.

**An independent tester, a model, broke it in three ways** on real processes. Each new test failed first.

| Find | Cause | Now | On real processes |
|---|---|---|---|
| Nodes that check the nonce and cannot forward cost 4 of 4 first calls | "Nonce too high" counted as taken. I had assumed that only a sequencer says it. | It counts once another lane's later transaction is mined. `TestANonceGapShowsNothingUntilAnotherLaneIsMined` | None lost |
| With 1% of sends getting through, 5 of 180 were lost | A probe that slipped in was "already known" for ever. | A pool must take three new attempts in a row. A case of `TestAnOutageOfSendsCostsOneProbeAndNoCall` | None of 60 lost, with 2% |
| An outage cost 23 probes on 4 lanes | Each new holder signed orders behind the probe. | It takes none while the call ahead of a probe is unsent. `TestANewHolderSignsNothingBehindAProbeWhileItsCallIsUnsent` | 4 probes |

One lucky send of another lane could still cost a call, and the probe's attempts could run out. [Bug 46](bug-46-refused-in-unknown-words.md#suspicion-and-then-proof) has the rule that replaced these.

## A contract that endpoints refuse to read

Where they refused the only contract that signed orders had called, the lane took that for an outage. If every lane was stuck so, no other call was ever signed, and orders for other contracts waited for good.
A stuck lane is now also given an unsigned order that has fallen due for another contract. `TestAnUnreadableContractHoldsNoOrderOfAnother` shows it.
On real processes, with one key, such an order was still queued after 105 s before, and confirmed after 33 s now. A new leader knows only of the orders that fall due in its term.

## What is left

**No fix is possible** for any of these three, since each gives exactly the answers of a case that needs the opposite.

If no order for any other contract is at hand, the gap stays. No rule can close it and still lose no call to an outage: the lane gets exactly the answers of the case "no call can be run" in
`TestTimeInWhichALaneCannotActCostsNoCall`, which must lose nothing. The gap then holds up only orders that could not be checked either. `TestOpenBug32AGapClosesThoughNoKnownCallCanBeChecked` is expected to fail.

Nodes that check nonces and pass nothing on for over 45 s, or three blocks of 12 s, cost each shard one call on that chain unless two lanes are free: [its no-op is the only test](bug-46-refused-in-unknown-words.md#one-rule) that tells them from nodes that refuse it.
Nodes that merely answer for a mined transaction do so after 51 s. Before version 5 no lane is free for that, and under a leader of the release each lane makes its own test. `TestOpenBug32NodesThatCheckNoncesAndPassNothingOnCostNoCall` is expected to fail.

So does a lane whose nodes, under every holder that is tried, answer for its mined transaction and pass nothing on, while other lanes are mined. Those are the answers of nodes that refuse the call and whatever is ahead of it,
which must be cleared. The release lost it too. `TestOpenBug32NodesThatFailEveryHolderOfOneLaneCostNoCall` is expected to fail.

**Two seeds of the simulation give a call its no-op slightly early,** after 24 s by the checker's count where it asks for 25. [Bug 87](bug-87-model-chain-runs.md#what-is-left) traces them. A fix was **not tried**, since less credit would put the 60 s at risk.

A third, 42001708, is fixed. A block whose news came after a call's signature counted against that call, though it was checked on that block. `TestABlockThatWasMadeBeforeACallDoesNotCountAgainstIt` failed first.
The call now waits as long as if the news had come first. That was not run on processes.
