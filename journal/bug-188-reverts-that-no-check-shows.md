# Bug 188: behind relays, a revert that no check shows blocks its lane

**Open.** See `TestOpenBug188ARevertThatNoCheckShowsHoldsUpNoOtherOrder`.

**The problem.** A plain call passes on the newest block, and reverts in each block that a builder tries. Its relay drops it without a word. So it looks shunned, and gets its no-op after 25 s, on each of its four tries. Its tip is raised meanwhile, and the no-op must outbid that.

On anvil with 1 s blocks and four lanes, 18 of 180 orders were of this kind. After 170 s, 24 of the 162 sound ones were still unmined, and sound ones had lost 37 tries. The machine was overloaded, so those figures are on the high side. Nothing leaked or ran twice.

| Option | Why it is not built |
|---|---|
| A shorter clock behind relays | Every slow builder would cost no-ops. |
| One try only | A relay that loses calls for a while would end sound orders. |
| Send it to a public pool | That breaks the promise of [private sending](private-sending.md). |
| Ask the relay what became of it | This is the likely fix. Each relay has its own interface, and none could be tried. |

A guarded order does not have the problem, since its carrier is mined anyway.
