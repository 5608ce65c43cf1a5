# Bug 869: a reply that broke off, a null, or one odd log stopped a watch

**Found by** an independent tester, a model. None of 100 stops was armed.

**Cause.** Only what looked like a refusal halved a range. Null was taken for a missing block. One decoder read the whole reply, so any field of any log could fail it.

**Fix.** Any three failures in a row halve the range. Not the first, since a rate limit or a brief outage would then shrink the ranges of a long history, and smaller ones take more calls. Null is an empty list. Each log is read by itself, and is used if its contract, topic and subject can be read.

**Cost.** Where wide replies break off after a second, old stops were armed after 17 s.

**Tests.** `TestNoAnswerToALargeSearchStopsAWatchOrLosesASubject` and `TestNeitherANullNorAnOddLogSpoilsASearch`.
