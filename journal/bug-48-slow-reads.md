# Bug 48: slow reads kept other orders from running

**Found by** independent testers, which were models.

## Triggers that are too slow only together

Beside 60 triggers of 20 ms each, another team's stop never fired. Their shared request missed its second, so all were set aside. All passed their trials in small parts, went back into one request, and missed again.

A trigger now returns with the size of the part in which it passed, and is read in no more company than that. Up to 128 such groups are read side by side. After 8 answers in a row the size grows fourfold, so an
outage leaves no lasting cost. Each miss doubles that count, up to 1,024.

My first version set aside whatever did not fit the 128 groups. `TestTriggersAreSoonReadAgainAfterAnOutage` caught that: 64 of 10,000 stayed unread. The rest now share one last read.
Reporting the trials' own answers was not built, since they are of an older block than the report.

`TestTriggersThatAreTooSlowOnlyTogetherAreAllRead` failed before the fix. On real processes the stop was signed 0.4 s after its price crossed, and 0.3 s beside 90 calls of 13 ms on Base's model. The control passes.

**Cost.** More requests for a while after an outage. Each failed attempt to join groups leaves their triggers unread for a second and a block, ever more rarely.
A stop that shares its first request with slow calls is still read that much later.

## A slow `eth_simulateV1`

If it took 700 ms on both endpoints, no order without `gas_limit` was ever signed. A check that runs out of time now counts as a failed simulation, and after 10 s of those the lane
[gives such calls all of `max_gas`](bug-34-gas-limit-too-low.md). `TestACallThatCannotBeSimulatedGetsAllTheGas` has the case. On real processes 20 of 20 confirmed, after waits of up to 15 s.
At first only a check with no answer at all counted. Once two endpoints had to agree, that left 20 of 20 orders `queued` beside one slow endpoint of two, and the test has that case too.
If both are slow, `status` meanwhile blames the chain as `chain_unreachable`, and each new try of the method costs a lane one batch.
