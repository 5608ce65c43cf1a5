# Private sending

**The problem.** A call in a public pool can be traded against. Listing a relay in `rpc` did not help: it serves no blocks, and any resend or hedge went to another endpoint.
By its documentation, Flashbots Protect also hides the pending nonce, drops what would revert, and takes an empty self-send for a cancellation that is never mined. Nothing here has been run against a real relay.

**The invariant.** A chain with relays is sent nothing but no-ops by any other endpoint. The simulation checks each send (`requireNoLeak`), and the audit each arrival (`call_made_public`). With calls not yet routed, 36 of 36 seeds broke it.

## Three rules

**1. Calls go to a relay. No-ops go to the nodes, and to every relay.** A second `endpoint.Set` routes and budgets the relays. The lane treats the pool as hidden, as on Base.

| For a no-op | Verdict |
|---|---|
| Only the relay | Not built. It is never mined. |
| Give it data or value, so that it is no cancellation | Not built. It changes what signers, the ledger and the audit call a no-op, and no cancellation would work while the relays are down. |
| Only the nodes | Not built. The relay would keep offering the cancelled call. |
| **Both** | Kept. It costs one more send for each relay. A send held only calls or only no-ops, until [bug 980](bug-980-a-mixed-line-crawls.md). |

**2. A no-op that the clock asks for goes public only once a relay has answered for it, or for its call.** A relay that is down or hangs stops the clock, as any outage does. One that answers everything with an unknown error looks like a refused call.
On a public chain the no-op is then refused too, and the call outbids it. Here sound nodes would mine it. So the relay gets it first, and the same recall follows. Three minutes of each outage cost no nonce, at 250 ms, 2 s and 12 s blocks. Each recall raises the tip by a fifth.

**3. The ledger says whether a chain is private.** One node's file turns that on, from version 6, so no older build can hold such a lane. A holder whose file disagrees signs nothing new, and its lane moves on.

| Who decides | Verdict |
|---|---|
| Each executor's file | Not built. One stale file leaks every open call at a takeover. |
| Most files, as for the guard | Not built. A wrong route there is refused, but a leak cannot be undone. |
| Any file that the leader hears of | Not built. It is forgotten when that node dies, with its calls still open. |
| **The ledger** | Kept. It ends only when no file lists a relay, the chain is draining, and every slot is final. |

## What it cost at first

**A call that passes its check and reverts in the block holds its lane for 25 s on each try.** The relay drops it without a word, so it is a shunned call. In a public pool it is mined at once.
That was not foreseen. At first 14 of 82 seeds took too long to end every order, by up to 160 s. The model's relay was made to stop dropping just those calls when the world heals, as other shunning ends, and a scenario covers the lasting case.
Then all of 500 plain seeds passed, and 249 of 250 guarded ones. The other tripped the checker over a revision that was refused as too late, after a repeat of it had been saved.

The load of `kestrel chaos` has several such orders a second, and its `mixed` scenario **failed** behind relays: 1,463 orders were still open at the end. No call leaked or ran twice, and the longest gap was 32 s.
The audit also found one of 8,149 no-ops early. Its lane had stood still four times for 28 s in all, in a line that was being cleared, and the audit does not count all of that.
Without those orders, the same scenario kept every promise through 52 faults and a recovery, with 9,929 orders confirmed and a longest gap of 9.4 s. A revert that checks do see holds a lane for about 1 s of 250 ms blocks.
A shorter clock for relays was not built, since it would make every slow builder cost no-ops.

The tests also found [bug 183](bug-183-line-of-refused-calls.md).

## What an independent tester found

An independent tester, a model, put relays of its own before anvil, and judged by the chain. No run lost or doubled an order, gave an untrue end, or leaked a call once the chain was private. Each fix has a test in the simulation that failed before.

**Bug 187: an order with `simulate: false` blocked its lane for 25 s a try.** Those were all of the unseen reverts in `chaos`. A private chain now simulates every plain order, as its relay does anyway.
Simulating only a call that a block has left out was not built: a doomed order would still take four nonces. The price is a simulation for each such order, and one that needs an unmined call to pass can now fail.
`chaos --private --scenario mixed --seed 1` then kept every promise with its whole load: 47 faults, 8,399 orders confirmed, 368 no-ops and a longest gap of 11 s.

In each of these single runs, a rival took 18 of 180 orders between check and block:

| Run | Sound orders' median wait | Longest wait | No-ops |
|---|---|---|---|
| Public, 1 s blocks | 0.5 s | 1 s | 1 |
| Private | 0.6 s | 6 s | 19 |
| Private, `simulate: false`, before, on an overloaded machine | 91 s | 38 were not mined in 170 s | 154 |
| Private, `simulate: false`, after | 0.7 s | 5 s | 19 |
| Private, 12 s blocks | 12 s | 69 s | 19 |

**Bug 189: a gap never closed behind a relay that takes calls and refuses cancellations.** Rule 2 took the refusal for an outage, and recalled the call again and again. A relay's answer for the call now counts too. The gap closed in 27 s.

**Bug 190: a no-op came up to a second early.** The clock counts a late block in full, and also a block that mines a no-op ahead. The audit's case was 7 ms short of its limit, and 2 of 383 seeds were up to 0.4 s short. Neither judge was changed.
Adding a second to the 25 s failed a test of a line on a public chain. So the first call now waits up to 2 s more only if the blocks that left it out do not add up to 25 s.

**Bug 191: two warnings misled.** A sound relay was said to lose calls, because their nonces went to no-ops. And when every file had lost `relays`, `status` blamed only the RPC endpoints.

**What held.**

- Outages of 85 s, as HTTP 401, HTTP 429 or unknown errors, with an executor killed, got no no-op mined.
- A relay mined calls in place of their no-ops. Each order ended as the chain had it.
- Relays were added by reload under load, and removed by draining. Two calls went public in the moments before the edit was read.
- In an upgrade from version 5, relays that were listed too early made calls wait until `kestrel upgrade`.
- Behind a relay that takes five calls a second, 200 orders took 81 s, where 40 s would do, and 1,602 refusals. With the quota stated there were 90 refusals. Neither cost a no-op.
- On a public chain, the fix of bug 183 changed no count of no-ops in three cases. With 12 s blocks it cut the longest gap from 63 s to 55 s.

**The judges.**

- The model's relay again drops every revert, after healing too. The 60 s in which all orders must end cannot hold for [bug 188](bug-188-reverts-that-no-check-shows.md), since the checker itself asks for four tries of 25 s. So that count pauses while such a call is a private lane's first. The limits on gaps and on being stuck are as before.
- The checker expects every plain order on a private chain to be simulated.
- The refusal that tripped the checker was true when it was made, and arrived after its repeat was saved. The checker now allows just that.
- The excuses for gaps while no relay works match those for endpoints, and were kept.

**Not tried:** a real relay and its error words, go-ethereum behind a relay, two shards, and a reorg that strands an `after` call at a relay.
