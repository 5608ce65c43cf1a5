# Bug 986: a relay that swallows calls takes the overflow of a sound one

**Open.** An independent tester, a model, found it on real processes. Version 8 has it too.

**How it shows.** One relay acknowledges calls and passes none on. The other is sound, and takes 5 sends a second. Of 1,000 orders with `once`, 863 got no-ops. On the Ethereum model 35 of 48 did, though the sound relay had room for 60 in a block.

**Cause.** What one relay's quota keeps back goes to the next, even to one that is known to lose sends. Its acknowledgement marks the calls as sent, so they wait a block for their repeat. It also lifts the bound of [bug 983](bug-983-signed-beyond-a-relays-quota.md) on what a lane signs.

**No fix has been tried.** Keeping the overflow from a relay that has lost sends would mend later bursts. The first is signed before anything shows the loss. Only a bound that grows with what is mined would stop that, and it would cost every private burst a block for each step.

**Test.** `TestOpenBug986ARelayThatSwallowsCallsLiftsNoBound` is expected to fail.
