# Bug 901: a twin watch traded every subject twice

An independent tester, a model, found it.

**What happened.** A second watch on the same contract, with another deployment of the same resolver, was saved with no word. Every subject traded twice.

**Why.** Only an equal address of the resolver made a twin.

**The mend.** The newest subjects are resolved under both watches, and a call that both owe is [a risk that must be named](changes-that-repeat-or-skip.md).

**A hole in the mend.** Another tester, a model, added the twin with too little `--resolver-gas`, and then raised that. Unresolved answers had counted as no twins. They are now a risk, under either watch.

**A fault of that mend.** A third tester, a model, had one subject unresolved, and any other watch of the contract then forced the flag on a sound change. Such a subject now counts only if the other watch reads its logs or owes it an order. Nor does it count for a change that reads the same logs, is seen to owe only the saved definition's functions, and resolves what that does. Excusing whatever both definitions leave unresolved was rejected, since two resolvers that lack gas show no call at all. A new watch on the same logs is still refused for one such subject.

**What it cost.** Adding a watch resolves 20 subjects for each other watch of its contract or resolver.

**Tests.** `TestADefinitionThatWouldRepeatOrSkipTradesIsSavedOnlyWithThatRiskNamed` and `TestAnUnresolvedSubjectIsARiskOnlyWhereItCouldHideANewTwin`.
