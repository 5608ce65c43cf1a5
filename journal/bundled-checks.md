# Checking a batch in a few calls

T1 cost 6.9 RPC calls an order, of which one was the send. The rest were a simulation, two conditions on each of two endpoints, and canaries. Providers
bill and limit each member of a JSON-RPC batch, so batching saved nothing. A check must keep two things: the order's true sender, and a verdict that no
other order's call can change.

| Option | True sender | Own state | Verdict |
|---|---|---|---|
| Multicall3, or creation code that makes the calls | No | Only with a revert around each | Not built. A keeper's rights rest on the sender. |
| `eth_simulateV1` | Yes | No: each call sees those before it | Not built. One invalid call also [voids the rest](gas-limits.md#one-call-spoilt-its-neighbours). |
| Remembering conditions for each block | Yes | Yes | Not built. It saves no simulation, and no condition on a trader's own position. |
| **One `eth_call`, with a state override that puts a loop at the sender's address** | Yes, and `tx.origin` too | Yes: the loop calls itself for each, and reverts | Built (`614f491`) |

Conditions make a second bundle, from the zero address. One bundle for both would save a call for each batch and endpoint, but a view would then see
the signer as `tx.origin`, and some oracles look at that.

## Only a success is believed

A bundled call differs from a plain one in that its sender has code. A contract that refuses contracts would fail every order for ever. So whatever
does not succeed in a bundle is asked again plainly, and every failure rests on a plain call, as before. That also covers endpoints with no state
overrides, and needs no list of their error messages.

The second round trip could put a batch past `max_check_age` on a distant endpoint, each time. So for a minute the endpoint remembers the call, or the
whole function if the plain call passed, and asks it plainly from the start.

A wrong pass needs a contract that succeeds only for a caller with code. That order would revert on chain, as it does if the state changes after its check.

## What the comparison with plain calls found

The tests hold each bundled answer against a plain one on go-ethereum, on go-ethereum under Amsterdam, on anvil and on the simulator.

- A chain may charge gas before a call runs. The loop measures that by the gas that it starts with, and takes it from each call's. My first
  version priced four bytes of its own input too high, and passed calls that were a few gas short.
- A contract that calls its sender back with no gas at all sees a failure, since any code needs some. Solidity's `transfer` gives 2,300, and works.

## Figures

T1 for 10 s with seed 5, in turn, on 32 shared cores. The load average was 46 to 73, which makes batches larger than on a quiet machine, and so favours bundles.

| | Calls an order | Kestrel's cores | Chains' cores |
|---|---|---|---|
| Plain calls | 6.48, 6.37 | 6.7, 4.5 | 1.45, 1.13 |
| Bundles | 2.31, 2.17 | 5.8, 5.0 | 1.33, 1.25 |

**I expected CPU to fall too, and it did not measurably.** In a profile of the plain calls, making and reading RPC requests was about a fifth of the executors' time. It
goes by requests, and bundles leave their number as it was. The rest was the API, the links to the stores, and Go's scheduler waking 24 processes.

## Accounts

An idle follower read 16 nonces and balances every 2 s, and those of each block's senders again. The ledger already counts both from receipts, so the
second went. For the first, one `eth_call` now returns the sum of the balances and of the shortened code hashes. If it is the last sum less our fees,
nothing is read. All are still read every 20 s, since no opcode shows a nonce.

My first version hashed the accounts. Our own fees changed that all the time, so at 5 orders/s it saved nothing. Slow finality is also read only 32 times
while a block becomes final, and at least every 12 s.

C7 with seed 1, 16 keys and two endpoints, one run each. All three columns have bundles.

| Ethereum, Base, Arbitrum | Accounts every 2 s | A hash | A sum (kept) | Target |
|---|---|---|---|---|
| Idle calls a second, for each endpoint | 4.0, 12.2, 19.7 | 2.7, 5.5, 13.2 | 2.7, 4.0, 11.5 | 2 |
| More for each order at 5 orders/s | 3.4, 2.6, 2.4 | 3.5, 3.9, 4.6 | 3.4, 2.5, 2.3 | 4 |
| Calls an order in C1 | 2.27, 1.23, 1.42 | not run | 2.13, 1.21, 1.39 | 1.5 |

## What is left

[Spending RPC calls](spending-calls.md) goes on from here, and replaces the sum of accounts. An order without `gas_limit` still costs an estimate on each endpoint.
