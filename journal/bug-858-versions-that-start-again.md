# Bug 858: after a new deployment, subjects stayed `traded`

An independent tester, a model, found it.

**What happened.** The Morpho resolver was deployed again, and each borrower whom the old one had liquidated was immune. A watch that was moved to a new venue missed every stop whose ID had traded at the old one. Neither the preview nor `status` said so.

**Why.** A version trades once under a name and a subject, and both deployments counted from zero. The preview also left a known subject out of the newest, and then hid it unless it would trade again.

**The mend.** The shipped resolver puts its address in its versions. Another contract, or an answer that owes a version which has traded, is [a risk that must be named](changes-that-repeat-or-skip.md). The preview shows the newest subjects whether they are known or not, and `traded` subjects raise `watch_unarmed`.

**Holes in the mend.** Another tester, a model, changed to a resolver that needed more gas, and to one whose orders were not yet allowed. Both were saved, and once the gas or the list was mended five subjects traded again. Only valid orders had been compared, and a subject that was `invalid` or `unresolved` had lost the mark of being done. Now an invalid order's version counts, such subjects are examined, and a new resolver that cannot answer for a subject with runs needs both risks named.

**What it cost.** A resolver that goes on owing what has traded now keeps that warning up. One of somebody's own that counts from zero again is seen only once such a subject is owed.

**Tests.** `TestADefinitionThatWouldRepeatOrSkipTradesIsSavedOnlyWithThatRiskNamed`, `TestANewResolverThatLeavesASubjectWithRunsUnresolvedNeedsBothRisksNamed`, `TestAPreviewSeesRepeatsAndSkipsBehindAnswersThatAreInvalidOrUnresolved` and `TestASubjectThatIsOwedAVersionWhichHasTradedIsWarnedOf`.
