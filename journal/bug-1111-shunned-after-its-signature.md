# Bug 1111: the soak's judge counted a call's time from the fault

**Fixed in the judge.** A soak showed it once, beside [bug 770](bug-770-where-a-quota-went.md). A review of the journal, by a model, found that it had never been settled.

**How it showed.** A call was signed behind two others, and miners began to shun it 8 s later. It got its no-op as `unincludable` 27.7 s after its signature, 21.9 s after it stood first, and 19.7 s into the fault. The judge asked for 23 s of the fault.

**Who was wrong.** The judge. The manual gives a call 25 s from its signature and a turn of 5 s as the first, and this one had both. No lane can know when miners began to shun a call that they could not yet have mined.

**Fix.** The judge also accepts a call that kept its nonce for its whole time, and was shunned for a turn as the first. That run's record is gone, so it was not judged again.

**Tests.** Three planted records of the soak's judge: this case, a no-op that comes early, and a fault of less than a turn. The first failed before.
