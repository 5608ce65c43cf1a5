# Bug 633: a quota that had just been learnt lapsed at once

**Fixed. Found by** `TestACascadeBehindQuotasStarvesNoKindOfWork`, when [cheaper triggers](cheap-triggers.md) moved its calls. An endpoint refused a third of them, and the cascade signed 55 orders a second in place of about 70.

**A wrong guess.** I took it for the cost of reading triggers from two endpoints. But 40 seeds gave the same spread with that change and without, and seed 1 was the worst of both. Without it, that seed signed 42 a second and passed.

**Cause.** A limit [lapses](learnt-quotas.md) 600 ms after the last refusal or waiting order. While no limit was known, each round wiped the time of that. So a first limit lapsed in the next round, unless that round had one too. It then doubled twice over in the midst of the burst, and was put on trial.

**Fix.** That time is kept. Seed 1 signs 68 a second, and its worst endpoint refuses 8 calls a second in place of 130. Two other seeds of the 40 changed, to 72 a second from 75 and to 68 from 63.

**Test.** `TestAFirstLimitDoesNotLapseAsItIsFound`.
