# No run of a member's check can go

**The problem.** A guarded member without a `gas_limit` runs four times on each of two endpoints: alone and in company, with its limit and with all the gas. Three providers of 500M gas a second are then 97% busy, and set the pace of `R2`, `R4` and `R7`.
[The wide limit](bug-751-other-mixes-of-members.md#the-wide-limit) seemed to make a run needless, and a trial without one was much quicker. A check may be cheaper only if it is right wherever today's is.

**The result.** No check that only calls the venue can be both. All eight runs stay.

## The proof

Take a member that is signed with a limit L, under the most that it could have, M. Take a state S in which it can run on chain: that with nobody ahead, or that with all. A run shows whether the call succeeded, and its gas.

A *choosy* venue looks at its gas in S. With over L it trades, and uses X. With L or less it declines, reports success, and uses D. In every other state it just trades. Today's check sees that X is not D, raises the limit, and is right.

1. **Some run in S must have L or less.** Otherwise every run in S shows X. So does every run of a venue that always trades for X. The two get the same limit, and the choosy one does not trade with it.
2. **Some run in S must have M.** Otherwise let the choosy venue want M. Every run in S then shows D, as does every run of a venue that always trades for D.
3. **A run in another state, or of another member, is no help.** Both venues are the same there.
4. **Each of the two must be made on two endpoints.** If only one endpoint makes it, that one can give the other run's answer. Today one false endpoint passes no limit.

That is two runs, in two states, on two endpoints. A second run "only where the first leaves doubt" is no way out, since the first run of a choosy venue is byte for byte that of an easy one.
L = M would need no trial. But the guard gives a call its whole limit or skips it, so a carrier would then hold one member.

`TestEachRunOfAMemberShowsAVenueThatNoOtherDoes` builds those venues on go-ethereum's EVM, for each of the four runs. The other three give the same bytes on both, and the carrier that is signed for the easy venue does not trade on the choosy one. Step 4 has no test of its own here.
The venue is no mere trick. `if (gasleft() > enough) settle();` is one, and [bug 733](bug-733-a-limit-never-tried-alone.md) was found with such a venue.

## What is left to save

A tracer in the simulated chain counted every shared call of one run of `R2` on Base. Gas is in thousands, for each checked member on each endpoint.

| Part | Gas | Of that, cold reads | Can it go? |
|---|---|---|---|
| Two calls in company | 228 | 7 | No |
| Two calls alone | 375 | 102 | No |
| Conditions in company, twice | 72 | 19 | Not as the check is: see below |
| Conditions alone, once, and the warming | 42 | 15 | No: [bug 732](bug-732-a-run-alone-that-fails.md) |
| The guard's own code | 31 | | Only with a stand-in for it |
| Calldata, of 1,809 bytes | 17 | | About a third |
| `Frames.sol`, and runs that the tracer did not sort | 12 | 5 | |
| **In all** | **777** | | |

So the four calls are 603, and with one reading of the conditions in each state 681. **Even a guard and calldata that cost nothing would save only an eighth.**
At 777, three providers check 965 members a second. The 11,166 orders of `R2`'s p99 then take 11.6 s, and about 0.6 s passes before the first check and after the last. **`R2` cannot be under 12.2 s** with these providers, on any chain. Its targets were 11.6 s on Base and 12 s on Nitro.

| Not built | By arithmetic | Why not |
|---|---|---|
| One chain of members in company, with the conditions read once and the other run in a frame beside each | 4 to 5% | A member would meet only one of the two states that those ahead leave. If one ahead writes what gas it saw, today's check can catch a choosy venue behind it and this one cannot. No run would be of a whole carrier, either. |
| Compare a member's limited run with another member's ample one | 24% | Step 3. A venue that settles as many items as its gas allows can match by chance. |
| One run of each pair on each endpoint | 45% | Step 4 |
| Marks of zeros, and a twin's bytes sent once | Under 1% | It saves the model's gas, and hardly a node's time. |
| Warm what the calls read | 13% | The same. It also needs `eth_createAccessList`. |

## The one way out

The proof is about checks that cannot see inside a call. An executor could run the calls on an EVM of its own, on state that it has read from two endpoints. If its ample run had just the gas that both endpoints report, its limited run could stand for theirs. That leaves one run in each state, and about 430,000 gas.

It is not built, and these are estimates. The slots that a call reads are found only by running it, so a new market or trader takes two or three more round trips, inside `max_check_age`. That is about 0.15 more calls an order, where `R2` has 0.23 of its 0.3, and three more cores. And a second EVM would then stand between a venue and a false `confirmed`.

Until then an exchange has three ways to the floor: [`reverts_without_gas`](declared-reverts.md), a `gas_limit`, or more gas from its providers.
