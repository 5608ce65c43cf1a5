# A provider for viem and ethers

**The problem.** An exchange's scripts are written for viem or ethers, and sign with a key of their own. If that is a keeper's key, each call takes a nonce from under Kestrel.
A model that tried Kestrel as an exchange would had to write a transport first. Two things do not fit: a script has no idempotency key, and it follows a call by one hash.

The options below were weighed on paper, and only the chosen ones were built.

## What a send returns

| Option | Result |
|---|---|
| The first attempt's hash | It is on an explorer, unless a bump replaces it. But two calls in one carrier get the same hash, so neither can have its own receipt. |
| The mined hash | The same fault, and a send blocks until a block. |
| **A handle, which is also the end of the order's key** | Any process finds the order from it, with no table. It is not on an explorer, but the receipt has the real hash. |

Both libraries watch for a mined transaction with the same sender and nonce, and report it as a replacement. That would end the wait at a no-op, although the order tries again.
viem would even return the no-op's receipt, which says success. So the transaction that they are shown has a nonce that is never reached.

A receipt with status 0 waits for `failed`. A script that sees a revert may send again, and until the revert is final a reorg could run both.
An order that fails with no transaction gets a made-up receipt with status 0, since ethers' wait has no other way to end.

## The key

| Option | A retry after an error | A rerun after a crash | Pause, unpause, pause |
|---|---|---|---|
| Random | Runs twice | Runs twice | Right |
| The job and the call | Right | Right | The last call is lost, and reported as done |
| The job and a count of all sends | Right, unless sends overlap | Wrong if the script skips what is done | Right |
| **The job, the call and a count of equal calls** | Right | Right | Refused, or right with `repeats` |

The first draft counted a call as soon as its send had returned. That doubles the commonest retry, a loop around both the send and the wait, whenever the wait times out.
From the provider's side that looks just like a script that means to send twice. Guessing either way is wrong for someone, so an equal call is refused. `repeats` lifts that.
The second draft looked an order up before it reserved its number, and the test of three equal calls at once failed.

A script's gas limit is ignored. ethers always fills it with a bare estimate, which differs between runs and can be too low for a call that swallows a failure. A `nonce` is refused, since a script that repeats one counts on only one call running.

**The cost.** A send is three requests to Kestrel, and each poll of a receipt one. A mined receipt adds one RPC call, and under the guard a read of the member's logs.

## What an independent tester found

An independent tester, a model, ran stock viem and ethers against real processes, and judged by the venue's count of fills.

| Case | Result | Now |
|---|---|---|
| A loop retries a send and a wait for 40 confirmations, which times out | **Two fills.** An equal call was let through once a receipt had been read. But the library reads it long before the script sees it. | Reading a success frees nothing. Only a failed receipt does, or `repeats`. |
| A call's first order is cancelled, its second runs, the stores are restored from before both, and the job is rerun | **Two fills.** A lost failure leaves no mark, so the first key was free again. | A call's orders form an `oco` set, which a lost success wins. |
| ethers reruns a call that has run, and would now revert | It reported a revert, from its own estimate, and the job could never finish. | A failed estimate is overruled if the send would meet an order. |
| The receipt of a carrier's member that a recovery found | It had the whole carrier's logs, with another trader's fill. | The receipt's `to` also tells a carrier. |
| Two shards | Four of eight sends were refused, since their keys fell outside the signer's shard. | The provider chooses a tag of that shard, for two more requests at its start. |
| An order fails its check after a void try | Its made-up receipt moved with the head (seen in the code). | It is in the last try's block. |
| viem waits for 14 confirmations, and a reorg makes the call revert | It reported success in one of two runs. viem keeps the first receipt that it reads, as it does with any node. | `final` withholds receipts. It is not the default, because viem gives up after three minutes and finality takes up to twenty. |

Fee bumps, further tries, reorgs that forget the call, three providers on one job, and endpoints that lose half of their receipts gave right answers. Browsers and anvil were not tried.
One test's expectation changed: the script that sends an equal call after a receipt now sets `repeats`.

Later testers found more, and several of these rules changed: see [The provider, judged against a wallet](provider-against-a-wallet.md).
