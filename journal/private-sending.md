# Private sending

**The problem.** A call in a public pool can be traded against. Listing a relay in `rpc` did not help: it serves no blocks, and any resend or hedge went to another endpoint.
By its documentation, Flashbots Protect also hides the pending nonce, drops what would revert, and takes an empty self-send for a cancellation that is never mined. Nothing here has been run against a real relay.

**The invariant.** A chain with relays is sent nothing but no-ops by any other endpoint. The simulation checks each send (`requireNoLeak`), and the audit each arrival (`call_made_public`). With calls not yet routed, 36 of 36 seeds broke it.

## Three rules

**1. Calls go to a relay. No-ops go to the nodes, and to every relay.** A second `endpoint.Set` routes and budgets the relays. The lane treats the pool as hidden, as on Base. Package `slot` and its clock are unchanged.

| For a no-op | Verdict |
|---|---|
| Only the relay | Not built. It is never mined. |
| Give it data or value, so that it is no cancellation | Not built. It changes what signers, the ledger and the audit call a no-op, and no cancellation would work while the relays are down. |
| Only the nodes | Not built. The relay would keep offering the cancelled call. |
| **Both** | Kept. It costs one more send for each relay. A send holds only calls or only no-ops, so a line that alternates takes a round trip for each. |

**2. A no-op that the clock asks for goes public only once a relay has answered for it.** A relay that is down or hangs stops the clock, as any outage does. One that answers everything with an unknown error looks like a refused call.
On a public chain the no-op is then refused too, and the call outbids it. Here sound nodes would mine it. So the relay gets it first, and the same recall follows. Three minutes of each outage cost no nonce, at 250 ms, 2 s and 12 s blocks. Each recall raises the tip by a fifth.

**3. The ledger says whether a chain is private.** One node's file turns that on, from version 6, so no older build can hold such a lane. A holder whose file disagrees signs nothing new, and its lane moves on.

| Who decides | Verdict |
|---|---|
| Each executor's file | Not built. One stale file leaks every open call at a takeover. |
| Most files, as for the guard | Not built. A wrong route there is refused, but a leak cannot be undone. |
| Any file that the leader hears of | Not built. It is forgotten when that node dies, with its calls still open. |
| **The ledger** | Kept. It ends only when no file lists a relay, the chain is draining, and every slot is final. |

## What it costs

**A call that passes its check and reverts in the block holds its lane for 25 s on each try.** The relay drops it without a word, so it is a shunned call. In a public pool it is mined at once.
That was not foreseen. At first 14 of 82 seeds took too long to end every order, by up to 160 s. The model's relay now stops dropping just those calls when the world heals, as other shunning ends, and a scenario covers the lasting case.
Then all of 500 plain seeds passed, and 249 of 250 guarded ones. The other tripped the checker over a revision that was refused as too late, after a repeat of it had been saved.

The load of `kestrel chaos` has several such orders a second, and its `mixed` scenario **fails** behind relays: 1,463 orders were still open at the end. No call leaked or ran twice, and the longest gap was 32 s.
The audit also found one of 8,149 no-ops early. Its lane had stood still four times for 28 s in all, in a line that was being cleared, and the audit does not count all of that. Which of the two is right is not settled.
Without those orders, the same scenario kept every promise through 52 faults and a recovery, with 9,929 orders confirmed and a longest gap of 9.4 s. A revert that checks do see holds a lane for about 1 s of 250 ms blocks.
A shorter clock for relays was not built, since it would make every slow builder cost no-ops.

The tests also found [bug 183](bug-183-line-of-refused-calls.md).
