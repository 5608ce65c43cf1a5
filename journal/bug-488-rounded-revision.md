# Bug 488: the TypeScript client rounded a large revision

**Found by** an independent tester, a model, who read the client. Reproduced against scripted servers. **Fixed.**

**How it showed.** A revision has 64 bits, and may be a time in nanoseconds. The client rounded one above 2^53 in orders and events, and so could name the wrong revision as the one that ran. A replay also took two such neighbours as equal, and could send the older first.

**Cause.** `JSON.parse` reads every number as a float. The operators' page had a remedy of its own, for `revision` alone.

**Fix.** The client's decoder keeps the digits of `revision` and `newest_revision`, and gives a `bigint` from 2^53 on. The page now uses that. A replay compares them exactly.

Making every revision a `bigint` would have broken programs that compare one with a number. Refusing large ones in the API would have broken those that already use them.

**Tests.** "a revision above 2^53 is read and sent exactly" and "a replay tells neighbouring revisions above 2^53 apart" failed before. `dev.test.ts` sends the largest revision to a real cluster, and reads it back.

**Cost.** The type is `number | bigint`, so a program that calculates with a revision that it has read needs a conversion to compile. Each reply is searched once more.

**Why no judge saw it.** The client's tests used small revisions.
