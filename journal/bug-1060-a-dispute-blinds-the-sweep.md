# Bug 1060: while two endpoints were in dispute, the sweep read nothing

**Found by** a developer, a model, in a trace of [`R7` beside a resting book](r7-on-quick-blocks.md). Version 8 has it too. **Fixed.**

**How it showed.** One of two endpoints read zeros from contracts for a second. A second and a half after it was right again, a far stop's price fell for 5 s. The stop never fired.
The manual says that only what the endpoints differ on waits. On anvil, whose answers differ all the time under load, a cascade beside 8,000 resting loans took 64 s for a floor of 10.75.

**Cause.** A dispute is remembered for 10 s, and meanwhile one endpoint's word counts for nothing. But [the sweep](trigger-sweep.md) and [sifts](blocked-stops.md) ask only one endpoint, by design. So each of their answers was thrown away.

The sweep took those for reads that had run out of time. It repeated them at once, which tripled its load. It set 4,000 triggers aside, and tried them 16 at a time. And it [rationed](bug-170-sweep-swamps-an-endpoint.md) five of its six turns for two minutes. The oldest reading grew to 36 s.

Near triggers had the same mistake. When two endpoints gave different values, all 250 were set aside as slow. They came back in up to 128 reads a block, where they had taken one.

**Fix.**

- A read in turn keeps its one word during a dispute. What would fire an order is still read again from two, and a sift's pass is still seconded.
- An answer on which endpoints differ is marked as disputed. Its trigger is shown as unreadable, its age goes on growing, and it stays where it is.

**Cost.** During a dispute a wrong endpoint can hide a far trigger for its turn, or have a sift block a stop until the next round, as it can at any other time.

**A wrong guess.** I mended the near triggers first, and took that for the cause. A run without the first fix took 20.6 s at 3 calls an order, and four of its stops fired after 31 s. A log of each pass showed the rest.
At first a disputed answer also counted as a reading, which reset the age that `status` shows. `TestTheAgeOfAnUnreadTriggerOutlastsItsFollower` caught that.

**Tests.** `TestTheSweepGoesOnWhileTwoEndpointsAreInDispute` in the simulation, `TestAReadInTurnHasOneEndpointsWordDuringADispute` and `TestTriggersOnWhichEndpointsDifferStayInOneRead`.
On real processes the stop above stayed `waiting` on 70a418de, and now trades. With no endpoint wrong it traded before the fix too.

**Why no judge saw it.** The tests of the sweep beside a wrong endpoint have three, where the third settles a dispute at once.
