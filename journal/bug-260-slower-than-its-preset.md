# Bug 260: a chain that is slower than its preset breaks the 60 s

**Open.** An independent tester, a model, found it on real processes.

**How it shows.** A chain has Base's ID, and so a preset of 200 ms blocks, but makes one every 3 s. Its nodes refuse one call in unknown words. That nonce was filled after 76 s, where version 5 took 31 s.

**Cause.** Not traced.

**Why no judge saw it.** Every simulated chain kept the pace of its profile, and the checker counted a gap in the profile's block times. It now counts wall time, and a chain can have a pace of its own.

**Test.** `TestOpenBug260ARefusedCallIsClearedInTimeOnAChainThatIsSlowerThanItsPreset` is expected to fail. It did on each of eight seeds.
