# Bug 859: a change dropped events without a word

An independent tester, a model, found it.

**What happened.** An operator added a forgotten event with `watch change --event`. That replaced the list, and no new stop was found.

**Why.** A flag replaces its field, and nothing compared the two lists.

**The mend.** A dropped event is [a risk that must be named](changes-that-repeat-or-skip.md), and the refusal names it. Making the flag add to the list was rejected: a script that replaces events would silently keep the old ones, and the API would still drop them.

**Tests.** `TestADefinitionThatWouldRepeatOrSkipTradesIsSavedOnlyWithThatRiskNamed`.
