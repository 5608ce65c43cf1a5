# Bug 847: three steps named `pay_undefined` reported success, and one was paid

**Found by** an independent tester, a model.

**Cause.** The test for a mistyped value asked for whole words, and an underscore, a letter or a digit ends no word. The manual already said that a name holds none of `undefined`, `null` and `NaN`.

**Fix.** They are refused wherever they stand.

**Cost.** A name such as "annulled" is refused too, with the cause. A job that has one must finish on the old client.

**Test.** "a name is refused wherever a mistyped value stands in it" in `truth.test.ts`.
