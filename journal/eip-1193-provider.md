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
| **The job, the call and a count of equal calls** | Right | Right | Right |

The first draft counted a call as soon as its send had returned. That doubles the commonest retry, a loop around both the send and the wait, whenever the wait times out.
From the provider's side that looks just like a script that means to send twice. Guessing either way is wrong for someone, so an equal call is refused until the first one's receipt has been read. `repeats` lifts that.
The second draft looked an order up before it reserved its number, and the test of three equal calls at once failed.

A script's gas limit is ignored. ethers always fills it with a bare estimate, which differs between runs and can be too low for a call that swallows a failure. A `nonce` is refused, since a script that repeats one counts on only one call running.

**The cost.** A send is three requests to Kestrel, and each poll of a receipt one. A mined receipt adds one RPC call, and under the guard a read of the member's logs.
