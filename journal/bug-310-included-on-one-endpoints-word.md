# Bug 310: an `included` order could show one endpoint's false outcome

The first fix was undone. [The second](#the-second-fix) holds from version 7.

**How it shows.** One endpoint gives a wrong receipt while the others are slow, behind or down. The order shows as `included` with that outcome or fee, until two endpoints have read the block.
A false fee also comes off its lane's balance meanwhile. No order ends on it. The last release does the same. It came from the [list of reads](one-endpoints-word.md), and `TestNoOrderShowsAnOutcomeOrFeeThatOnlyOneEndpointGives` shows it.

**The first fix, and what it broke.** The follower held back a block with receipts of ours until two endpoints agreed on it.
An independent tester, a model, then had one endpoint of two give no receipts, while miners shunned one call. After 75 s that call had no bump and no no-op, its lane said `healthy`, and 158 orders were signed behind it. The last release gives the no-op at 25 s.

**Cause.** Lanes judge only the blocks that the ledger has. Checks run at the head. So holding a block back stopped every repair, and no signing.
No story had a stuck call beside an endpoint that is late with receipts alone.

**What was tried.** `TestAStuckLineIsClearedWhileOneEndpointOfTwoIsLateWithReceipts` has eight shunned calls in one lane, and an order a second in another. This is how long the line took, by how late the second endpoint's receipts are.

| Design | 1 s | 3 s | 4.5 s | 7 s | None come |
|---|---|---|---|---|---|
| Hold the block back | 42 s | 49 s | Over 60 s | Over 60 s | Over 60 s |
| Hold it for at most 5 s, then none until agreement has caught up (the commit "Try a limit on holding back a block's receipts") | 42 s | 49 s | Over 60 s | 49 s | Over 60 s |
| Hold nothing back. Chosen. | 41 s | 41 s | 41 s | 41 s | 42 s |

I had guessed that a limit would cost 5 s once. But an endpoint that is just within it delays every step of a repair. I did not trace why the last case still failed.
Signing nothing while a block is held was not built. It would strand fewer orders, but leave the gap open, and stop a chain that could trade.

A broken 60 s, with stops stranded in a lane that looks healthy, is worse than a provisional outcome that is corrected. So the fix is undone.
On real processes the tester's call now gets its no-op at 25 s, as in the control, and beside an endpoint that is indexing. The cases of bugs 234, 235 and 256 still pass.

**Tests.** The follower's two tests that had lost their receipts have them again. The story of one endpoint of two demands `included` again. [Bug 234](bug-234-wrong-receipt-believed-again.md)'s allows a false receipt to be believed once, as it did at first.

## The second fix

The first fix kept the receipt from everyone. Only clients need it kept from them. So the ledger takes it as before, and lanes, clocks and health see no change.

Each order now notes the first of its blocks that only one endpoint has given. One function, `Seconded`, returns the order without what rests on those. Replies, listings, waits, counts and events all go through it.
Such an order shows as `sent`, and becomes `included` when the block is agreed. A block that comes agreed, as most do, costs nothing more.

A lone receipt also takes no more off its lane's balance than the attempt could pay for gas. A false fee can no longer empty a lane, though the balance can be off by that much until it is next read.

**Tests.** The expected failure looked at the ledger's own states. It now looks at what a client reads and is streamed, plain and guarded. The simulation's rules for events and reads compare with the same view.
`TestAStuckLineIsClearedWhileOneEndpointOfTwoIsLateWithReceipts` is unchanged.
On real processes the tester's stuck call has its nonce used after 25 s. With two endpoints of three down, ten mined orders stay `sent`, where all showed an outcome.

**Why no judge saw it.** They held only ends against the chain.

**Cost.** `included` comes with the second endpoint's receipts, and not at all while only one gives any. Each order of a lone block is written once more.
A guarded order that one endpoint calls skipped still goes on at once, since a stop must not wait. Its event then says `delayed`, and only its `tries` later give the reason.
