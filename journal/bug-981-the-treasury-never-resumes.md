# Bug 981: after a long outage of its key, the treasury never paid again

**Fixed.** An independent tester, a model, found it on real processes.

**How it showed.** The treasury's KMS failed for 75 s while a key fell due. Once it was well it got no call, every key ran dry, and only a restart of the lane's holder helped.
With 16 keys due, `status` also said that the daily cap was reached, though nothing had been paid.

**Cause.** A deadlock. The leader began a top-up only on a healthy lane. A lane leaves `slow_checks` only by a write that is in time, and a treasury's writes nothing but top-ups, of which the last was withdrawn after a minute.
The false warning had its own cause. Signers count a payment before they sign it, and the leader shared out what that left, though each such nonce gives its amount back to the top-up that takes it.

**Fix.** In `slow_checks` the leader begins one top-up at a time. All at once would use up 256 numbers in a quarter of an hour, and a recovery looks no further than that for a lost one.
It plans with what the nonces before have left of the cap, and with the signers' narrower room only if the next transfer would not fit that.

**What failed.** With only the first half, the test's two keys got three quarters of a cap that was enough for both.
Letting `slow_checks` lapse with time was not built: an idle lane with a dead key would look healthy, and get urgent orders. So an idle lane still shows it until it next signs. Other orders do go to such a lane.

**Cost.** During an outage, the lane asks the key store for one signature again and again, as any lane with an order does.

**Test.** `TestTopUpsResumeAfterALongOutageOfTheTreasurysKey` failed first, with an election and without.
