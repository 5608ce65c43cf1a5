# What the guard requires of endpoints and keys

**Problem.** Version 7 worked around two lacks. Behind a node's cap on gas it ran a member up a ladder of limits ([bug 222](bug-222-capped-simulations.md)), and for a key that refuses refunds it simulated again without the key's code ([bug 226](bug-226-refused-refund.md)). Each left a case in which a sound order failed, or a whole carrier reverted. Version 8 requires both abilities, and names the lack.

## The cap on a simulation's gas

An endpoint is tested with a *probe*: a carrier whose one member asks for all the gas, and calls an address without code. The guard answers `no_code` if it had that gas, and `not_reached` if not. An endpoint that fails gives no carrier an answer.

| Option | Why, or why not |
|---|---|
| Code that returns its gas, by a state override or a creation | Guarded orders would come to need overrides or creations, which some gateways refuse. The probe needs only what a check needs anyway. |
| A probe in every request | One more call on each endpoint, where a lone member with a `gas_limit` takes one. |
| A probe only after a member was not reached | It costs nothing until then, but takes a second round trip, which a distant endpoint may never finish within `max_check_age`. Resting stops would find the lack only as they fired. |
| The probe as each carrier's first member | No call at all, but it takes gas from the run that it tests, and shifts every member's place. |
| A probe in the same request, at most every 10 s while it passes (now [55 s](second-guard.md#calls)) | Chosen. The others were weighed, and not built. |

A pass may be stale, or come from another node behind a balancer. That is safe, since the guard never gives a call less than its limit. A run that was cut short shows only `not_reached`, which signs nothing and fails nothing. One place had not allowed for that: a member's run alone counted even if it had not been reached, and so could lower its limit. It now gives no verdict.

Each lane's minutely reading of the guard also carries the test, so an idle cluster warns too.

**How much is required.** A check has 16,777,216 gas even under a low `max_gas` ([bug 245](bug-245-carriers-above-max-gas.md)). Requiring all of that would have left users of a weak provider no remedy but to leave it. A member that can be signed uses at most `max_gas` before its call, and is then offered at most as much. So twice `max_gas` and 2,000,000 is enough, if that is less.
`TestTheCapThatIsRequiredIsEnough` lowers the cap until the probe only just passes, and signs a member behind a dear view.

**A cap that is an error.** I first took only `not_reached` and "out of gas" for a failed test. A gateway may refuse the call in words of its own. So a refused probe is sent again beside one with 500,000 gas, and the endpoint fails if it runs only the small one.

**The order's last check.** With one capped endpoint of two, the answer would have said only that a second opinion was missing. A carrier's answer that is short of a quorum now gives way to the capped endpoint's.

## Refunds

The minutely reading sends the guard one wei, which it must return. If two endpoints agree that the refund fails, the lane takes only plain orders, as for a key that is no keeper. Silence does not clear that.

A delegate can appear, or change its mind, within that minute. So a carrier with a value is simulated with one wei more, and always ends in a refund. That takes no further call. If it reverts, the guard is read again at once. The signed carrier has its exact value.

`kestrel doctor` and `kestrel guard verify` make the same test of each key that has code.

## Costs

- Two more calls a minute for each lane.
- Guarded orders that traded behind a cap now wait, those with a small `gas_limit` too. So do those of a cluster whose every key refuses refunds, even without a value. `kestrel doctor` fails on both before an upgrade.

## A wrong guess

The first test on real processes signed an order behind a cap, and I looked for a hole in the counting of answers. The simulated chain shares answers between its endpoints, and had given the capped one the other's.
