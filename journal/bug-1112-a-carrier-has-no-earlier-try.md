# Bug 1112: a guarded call that only a later try can blame never ended

**Fixed.** The simulation found it, at seed 810292 of `TestPrivateGuardedSeeds`. Version 8 has it too.

**How it showed.** A guarded order's `max_fee` was under the miners' tip, in the only lane behind a relay. Other calls were mined between its tries, and yet each was `delayed` and blocked the lane for 25 s. A scripted one had 23 tries in ten minutes.

**Cause.** Some [blame](blame.md) needs an earlier try: that relays worked between two, that nodes dropped a call twice, [bug 1110](bug-1110-a-shunned-call-that-one-node-refuses.md) and [bug 386](bug-386-blocks-slower-than-20-seconds.md). A lane read that from the slot's order. For a carrier that is the carrier, which is new on each try.

**Fix.** If a lane's first slot is a carrier with one member, the leader tells the holder in which block that member's last try got its no-op. It reads that from the ledger. A member rides alone after two lost carriers, so company only puts that off.
A leader of version 8 does not say it, and such tries stay `delayed`.

**What failed first.** A manifest's `Later` seemed to say the same, but it leaves out tries that were `delayed`.

**Test.** `TestAGuardedCallThatIsBlamedOnlyOnALaterTryEnds` failed first.
