# Bug 136: a resting trigger that begins to read its sender makes honest endpoints disagree

Version 6 replaced what this page describes by [one stated call](stated-calls.md).

**Found by** reading the code, after an independent tester, a model, showed the same for the gas price ([bug 29](bug-29-base-fee-of-conditions.md)). **Open.** It was not run on real processes.

**How it shows.** One endpoint takes overrides and another does not. A trigger's view gives every sender the same, and in a later state does not. The endpoints then give two values for up to a minute, and one may be called wrong. A check before signing is not affected.

**Cause.** Between proofs a trigger goes by one priced call. That comes from address zero where overrides are taken, and may come from a signer address elsewhere. Their answers are compared as if they were one call's.

## What is left

**Not tried.** Making the whole proof in every block wherever a signer pays would end it, but doubles the calls of all triggers there, and there was no time to test that under load.
`TestOpenBug136ARestingTriggerThatBeginsToReadItsSenderIsNotReadInTwoWays` shows it.
