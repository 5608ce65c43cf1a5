# Bug 163: a hopeless `max_fee` waits

**Open.** The API [refuses](todays-chains.md#two-small-faults-of-bug-163) a `max_fee` that the chain's least price would pass. Without a `gas_limit` it knows only the gas of the data, so a fee between that and the call's true need is accepted.
The order then waits until it expires, and its `last_check` shows the price that it allows. A stop shows nothing until it fires.

| Option | Verdict |
|---|---|
| Estimate the gas in the API | Acceptance would depend on endpoints, and a stop's call may revert until it is due. Not built. |
| Fail it as `fee_limit` after its first trial | A passing fault can inflate a trial's limit, and a call can get cheaper. It needs the evidence that a revert needs. Not built. |

The test is `TestOpenBug163AnOrderEndsIfNoPriceCouldFitItsMaxFee`.
