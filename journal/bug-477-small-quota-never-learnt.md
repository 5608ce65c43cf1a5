# Bug 477: a quota of under 15 calls a second is never learnt

**Found by** an independent tester, a model, on real processes. Version 6 has it too. **Fixed** in version 8, with [bug 571](bug-571-lines-at-ten-calls-a-second.md).

**How it shows.** Three endpoints each fall to 10 calls a second, beside lines of stuck calls. Kestrel goes on offering each of them 60 to 150, and few sends get through. Gaps last 88 s to over 100 s. With the same limit stated, they last 41 s.

**Cause.** A flow of under 15 calls a second is never taken for a limit.

## Tried and undone

I took that bound for an arbitrary one. It is not: a quiet cluster asks for 5 to 12 calls a second, so the bound keeps its calm traffic from being learnt as a limit. Another independent tester, a model, showed that.
In its case, 100 urgent stops rest. The endpoints refuse requests for 20 s, and a second after that ends the price dips for 4 s.

| Rule | Longest gap at 10 calls a second | Stops signed, after one request in five was refused | After a limit of 6 calls a second |
|---|---|---|---|
| The bound is 15, as in version 7 | Over 100 s | 100 | 100 |
| It is 2 (c96630c6) | 42 s | **4 to 6** | Not run |
| It is 5, if over 70% are refused or so small a limit is known (7cecbf4e) | 42 s | 100 | **3** |

A missed stop after a passing trouble is worse than a gap that a setting prevents. So both are undone. The second rule would be sound once [bug 478](bug-478-refusals-outlast-their-cause.md) is fixed.

**Tests.** `TestAQuotaOfAFewCallsASecondIsLearnt`. `TestStrayRefusalsOfAFewCallsSlowNoLaterBurst` keeps the other case.

**Why no judge saw it.** The smallest quota in any test was 25 calls a second.

## The fix

Now that [a learnt limit lapses](learnt-quotas.md), a small one that is learnt by mistake does little harm, so the bound is one call a second. Lines that were open after 102 s are cleared in 47 to 56 s, and all 100 stops are signed after a small limit has been lifted.
