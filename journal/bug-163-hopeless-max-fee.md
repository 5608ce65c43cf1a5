# Bug 163: a hopeless `max_fee` waited

The API [refuses](todays-chains.md#two-small-faults-of-bug-163) a `max_fee` that the chain's least price would pass. Without a `gas_limit` it knows only the gas of the data, so a fee between that and the call's true need is accepted.
The order then waited until it expired, or for ever if it was a stop.

**Fix.** A lane that cannot price an order reports its gas, by the endpoint that asks for the least. If the `max_fee` is short of that at the chain's least price, and still is a minute later, the order fails as `fee_limit`.
The least price is the lower of the holder's and the leader's, since one node's `min_tip` may be wrong.
On Arbitrum an estimate includes the price of data, so a spike there would look like a hopeless order. That part is left out, at twice what a bare transfer shows for each byte.

Estimating in the API was not built. Acceptance would depend on endpoints, and a stop's call may revert until it is due.

**Test.** `TestAnOrderEndsIfNoPriceCouldFitItsMaxFee` was the expected failure. It now runs plain and guarded, beside an order that a lower price would fit and that must go on waiting.
On real processes such an order had failed after 70 s.

**Cost.** No further call. An order fails even if its call would have become cheaper after that minute.

## The first fix lost stops

**Found** by an independent tester, a model, on real processes. Arbitrum's price of data spiked for 72 s. Guarded stops with a `max_fee` of two and three times their usual cost failed unsigned.

**Cause.** The price of data was left out of the call's gas, but not out of the mark's, which rises with it. A plain call's gas also kept the spike if the estimate of a bare transfer had begun to fail.

**Fix.** The least cost takes the mark at its fixed gas. A lane whose latest estimate of a bare transfer failed calls no order hopeless, so such an order waits meanwhile.

**Test.** `TestNoPriceOfDataRaisesAnOrdersLeastCost` failed before for both causes. No judge saw it, since no scenario of the simulation had such a spike.

The tester also suspected that the minute's clock survives a rest or a revision. It does not, since each gives the order a new ticket. `TestAShortMaxFeeGetsItsWholeWaitAfterARestOrARevision` passes with no change to the scheduler.
