# Bug 901: a twin watch traded every subject twice

An independent tester, a model, found it.

**What happened.** A second watch on the same contract, with another deployment of the same resolver, was saved with no word. Every subject traded twice.

**Why.** Only an equal address of the resolver made a twin.

**The mend.** The newest subjects are resolved under both watches, and a call that both owe is [a risk that must be named](changes-that-repeat-or-skip.md).

**A hole in the mend.** Another tester, a model, added the twin with too little `--resolver-gas`, and then raised that. Unresolved answers had counted as no twins. They are now a risk, under either watch.

**What it cost.** Adding a watch resolves 20 subjects for each other watch of its contract or resolver.

**Tests.** `TestADefinitionThatWouldRepeatOrSkipTradesIsSavedOnlyWithThatRiskNamed`.
