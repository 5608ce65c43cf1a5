# Bug 188: behind relays, a revert that no check shows blocks its lane

**Open.** See `TestOpenBug188ARevertThatNoCheckShowsHoldsUpNoOtherOrder`.

**The problem.** A plain call passes on the newest block, and reverts in each block that a builder tries. Its relay drops it without a word. So it looks shunned, and gets its no-op after 25 s, on each try. Its tip is raised meanwhile, and the no-op must outbid that.

On anvil with 1 s blocks and four lanes, 18 of 180 orders were of this kind. After 170 s, 24 of the 162 sound ones were still unmined, and sound ones had lost 37 tries. The machine was overloaded, so those figures are on the high side. Nothing leaked or ran twice.

| Option | Why it is not built |
|---|---|
| A shorter clock behind relays | Every slow builder would cost no-ops. |
| One try only | A relay that loses calls for a while would end sound orders. |
| Send it to a public pool | That breaks the promise of [private sending](private-sending.md). |
| Ask the relay what became of it | This is the likely fix. Each relay has its own interface, and none could be tried. |

**Narrowed.** Once a try of such a call has been charged, it is a [suspect](suspects.md), and no other order is signed behind it. `TestACallThatHasBlockedALaneBlocksNoOrderAgain` shows that. Its first try still blocks a lane, and so does its second if that lane is the only one.

A guarded order does not have the problem, since its carrier is mined anyway.

## Alone on its chain, it never ends

[A second reader of the judges](judges-read-again.md), a model, found that version 7 made this worse. A try now [counts](blame.md) only if the relays got another call mined meanwhile. With no other traffic, each try is `delayed`, and `rearm` bounds nothing.
In the simulation with 2 s blocks, a stop took 23 nonces in 15 minutes and 29 in half an hour. The reader's order took 35 in an hour. Version 6 allowed four. Each pays for a no-op.
The growing rest slows that to about 80 in a day, but a stop with no expiry never ends. Cancel it, or give it `expires_at`.

`TestOpenBug188ALoneStopThatTheRelayDropsPaysNoNoopsWithoutEnd` shows it. No judge did, since none bounded `delayed` tries. `auditDelays` now does, but the storms still send a sound order beside each such try. None of these is built:

| Option | Verdict |
|---|---|
| A limit on `delayed` tries | A sound stop in a long outage of the relays looks the same, and would end. |
| A rest that doubles | Fewer no-ops, but still no bound. After an outage, a sound stop could rest for as long again. |
| Rest until another call is mined through the relays | A bound, but a sound stop on a quiet chain would never wake. |
| Send an empty transfer through the relays alone, and count the try if that is mined | It gives no evidence. A relay takes an empty transfer to oneself for a [cancellation](private-sending.md), and never has it mined, as both of our models do. |
| The same with some bytes of data, so that it is no cancellation | Left to try. Signers, the journal, the recovery and the audit all know a no-op by its lack of data, so it is a new kind of attempt. On 12 s blocks the 60 s have no block for it, so it needs a nonce of its own. |

A rest that doubles from the 17th try would still allow about 27 no-ops in the first hour, by arithmetic. And no rule that goes by time alone passes both the test above and `TestAnOrderThatIsDelayedForEverRestsEverLonger`, whose sound stop looks the same and must get its 20th try.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It does not hold.** A call that is dropped and a relay that is broken look alike only until something else goes through that relay. The last option above sends such a thing, and then bounds the no-ops. Asking the relay would also end the 25 s. Neither is built.
