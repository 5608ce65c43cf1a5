# Bug 303: three faults of the clients

**Found by** independent testers, which were models, by reading. Each was then shown against a scripted server, and not on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A replay threw, and so freed no stop. | Its `failed` had a top-up's key, as a stream gives, and no client may cancel one. | Both clients pass over those keys. |
| A listing during a recovery looked whole. | Both clients dropped the page's `recovering`. | They give an error after the last order. |
| A `timeoutMs` over 2^31 fired at once. | JavaScript's timers overflow. | It counts as no limit. |

**Tests.** `TestAReplayPassesOverTopUpsAndRunsThatWereSeenToFail`, `TestAListingSaysWhenARecoveryMayHideOrders`, and three in `replay.test.ts`. All fail without their fixes.

**Why no judge saw it.** Tests built a history from their own keys, and none asked a client's listing about a recovery.

**Cost.** A program that lists during a recovery must expect that error.
