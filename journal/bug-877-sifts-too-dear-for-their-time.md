# Bug 877: sifts of dear stops never fitted their time

**Found by** an independent tester, a model.

**How it showed.** 2,000 stops were blocked at a venue that uses 2.5 million gas before it reverts, on three providers that each run 500 million a second. The price came back for 20, and none traded in 30 s. A cheap urgent stop on another market once took 19 s meanwhile.

**Cause.** A [sift](blocked-stops.md) was filled by count and bytes. A thousand of these take 5 s, and it has 4. The same ones were asked for again.

**Fix.** Each kind of sift learns its size. One that takes 2 s or more is halved, down to eight stops. One that is answered sooner allows as many as would have taken 1 s, and a size also doubles every 30 s. While that binds, sifts of piles go one at a time.
A sift is now also charged for each list of feeds that it reads behind, since each takes calls of its own.

| Tried, one run each on a busy host | The 20 stops, plain | Other markets' stops |
|---|---|---|
| Halve only at the timeout, aim at 2 s, four at once | 13 in 60 s | 6.5 to 20 s |
| The fix, with [rests between checks](bug-611-a-large-book-that-sifts-misjudge.md) | All in 19 s | 0.4 to 4 s |

The first made every sift fit, and kept every provider busy, so that no check ended in its time. The [limit that other sizes use](halving.md) was not built in: it would hold sifts small for minutes after an outage.

**Cost.** A round of such a book takes its gas at one provider's pace, which is about 10 s here. A check that is sent to the endpoint in turn can still wait for up to 2 s.

**Tests.** `TestSiftsOfDearStopsAreMadeToFitTheirTime`, `TestSiftsAreSoonLargeAgainAfterAnOutage`, and `TestBlockedStopsRunOnceTheyCanAmidTroubles` in the simulation.
