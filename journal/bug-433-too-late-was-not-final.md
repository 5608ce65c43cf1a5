# Bug 433: a revision that was answered `too_late` was saved later, and traded

**Found** by an independent tester, a model, on real processes. Version 6 has it too. **Fixed** from version 7, as is its remainder, [bug 440](bug-440-too-late-after-a-recovery.md).

**How it showed.** A revision went to a paused executor, and its client gave up waiting. The stop fired, and the retry got 409 `too_late`. The try then ended without effect, and the stop rested again. The executor woke, and its copy of the revision was saved. All 10 guarded stops and all 4 plain ones traded on terms that their client knew as refused.

**Cause.** The ledger refused a revision while the order had a slot, and recorded nothing. That state lasted for good until orders got tries.

**Fix.** An open order remembers the highest revision that came too late, and refuses all up to that one. A recovery does not wait for such a revision, which a client replays if it never heard the answer. The tester's script now trades 0 of 10 and 0 of 4.

**The other final answers.**

| Answer | Can its cause pass? |
|---|---|
| `expired`, for a revision | Yes. While the stores dispute the time, nothing has expired. A late copy then replaced a resting stop, which failed as `expired`. The order now remembers that expiry, so the same number can still be used with a later one. |
| `expired`, for a new key | Yes, but such a copy is never signed, and ends as `expired`. It is left so, since a 422 keeps the key free. |
| `conflict`, `stale_revision`, `cancelled`, `already_confirmed`, `stale_settings`, and 200 for a cancellation | No, by reading the code. Each rests on an end or on a number that only grows. |

**Options.** Letting a deliberate resend through is not possible: it has the same bytes as the late copy, which waits in a socket where no executor can date it. Calling the outcome unknown would keep a client resending until the try ends, which can take a finality.

**Cost.** Version 6 saved a refused revision that was sent again after the try. A client now needs a higher number, and the refusal's detail says which to exceed. The manual's trailing stop takes a new number for each revision anyway. Each higher refusal rewrites the order, and makes no event.

**Tests.** `TestARevisionThatWasTooLateStaysSo`, `TestARevisionThatHadExpiredStaysSoWhileTheTimeIsDisputed`, `TestARecoveryAwaitsNoRevisionThatWasTooLate` and `TestACopyOfARefusedRevisionMayArriveAfterTheTryIsVoid` all failed before.

**Why no judge saw it.** The simulation did, and had been given two excuses for it. They now hold only below version 7.

## The first fix remembered forbidden revisions

An independent tester, a model, saw this in the code. The ledger answered `too_late` before it looked at the executor's refusal. So a revision that policy or its token's rights forbade still barred every sound one up to its number.
Such a revision now gets its own refusal wherever `too_late` would have to be remembered, and changes nothing. `TestAForbiddenRevisionBarsNoOther` failed before.
Answering `too_late` without remembering it would bring this bug back after a change of policy.
