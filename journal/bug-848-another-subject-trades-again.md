# Bug 848: another `--subject` traded every version again

An independent tester, a model, found it.

**What happened.** Five subjects had traded. `watch change --subject` named another parameter of the same event, its preview marked nothing, and all five traded again.

**Why.** The preview looked for repeats among subjects that have a record, and under the new parameter none has.

**The mend.** A subject that moves within an event is [a risk that must be named](changes-that-repeat-or-skip.md), whatever the samples show.

**Tests.** `TestADefinitionThatWouldRepeatOrSkipTradesIsSavedOnlyWithThatRiskNamed`.
