# Bug 96: a key that was adopted before its replay was confirmed twice

**Found by** an independent tester, a model. Ten of ten such fills reached a webhook twice, under two IDs.

**Cause.** The replay gives the adopted order its spec, and every change of a spec was an event.

**Fix.** From version 5, that change is no event for an adopted order.

**Test.** `TestAnAdoptedKeyEndsOnceThoughItsOrderComesLater`, which failed before the fix.

**Cost.** The one event has revision 0, since the revision was not known yet.

On processes, the tester's case and its control passed.
