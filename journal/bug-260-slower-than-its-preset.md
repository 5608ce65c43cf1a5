# Bug 260: a chain that is slower than its preset breaks the 60 s

**Fixed.** An independent tester, a model, found it on real processes.

**How it shows.** A chain has Base's ID, and so a preset of 200 ms blocks, but makes one every 3 s. Its nodes refuse one call in unknown words. That nonce was filled after 76 s, where version 5 took 31 s.

**Cause.** The old clock advanced block by block, by the preset's time, and not for a block that it doubted.

**Fix.** [It counts wall time](wall-clock.md), and plans by the beat that blocks really have. The tester's case now passes, in 40 s.

**Why no judge saw it.** Every simulated chain kept the pace of its profile, and the checker counted a gap in the profile's block times. It now counts wall time, and a chain can have a pace of its own.

**Test.** `TestARefusedCallIsClearedInTimeOnAChainThatIsSlowerThanItsPreset` failed on each of eight seeds before. `TestOneStuckCallCostsNoSoundOneItsTry` has 12 s blocks under a preset of 4 s.
