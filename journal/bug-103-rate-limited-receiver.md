# Bug 103: a receiver behind a rate limit got mostly repeats

**Found by** an independent tester, a model.

**How it showed.** With a limit of 50 a second, 849 of 1,700 ends were not posted after 70 s, and 2,789 of 3,490 messages were repeats.

**Cause.** Fresh posts starved those that had backed off. After 10 s the page was sent again from its first gap.

**Fix.** The courier of [bug 65](bug-65-refused-webhook-event.md) remembers what was taken, and keeps its turn while anything is. It halves its window at a failure, and lets fresh and failed keys take turns.

**Test.** `TestAReceiverBehindARateLimitCatchesUpWithoutRepeats`, on simulated time. It tests the new code, so it could not be run before the fix. It first failed with 15 events owed after 30 s. I guessed that it needed longer and gave it 40 s, and 8 were still owed:
a 429 had lengthened its key's back-off to seconds. A 429 now does not. The test has its 30 s again.

**On real processes.** All 1,700 ends were posted, with no repeat, as in the control.

**Cost.** That of bug 65.

## A quota that shuts for over 10 s

An independent tester, a model, found the bug again with quotas such as 300 in 15 s, and worse than in the last release: 497 to 958 of 1,000 events after 194 s, with up to 3,400 repeats.

**Cause.** While the quota was shut, hundreds of keys failed, and were then taken in the order of their back-offs. The cursor hardly moved. After 10 s of refusals the turn passed on, and the next holder repeated all that lay past the cursor.

**Fix.**

- When a receiver that had taken nothing for a second takes a letter that it refused, those refusals say nothing about their keys. They are forgotten, and posting goes on in order.
- Each letter that another executor would repeat, up to 300, adds a second to the 10 s. That is not so if no answer comes, or a 502 or 504, which another executor may well get past.

My first fix had the longer wait only for a 429. It passed 400 random quotas on simulated time, and on real processes receivers that answer 503 or 403 still got 1,500 repeats.
I took the cause to be one early post that arrives after the quota has shut, which keeps the cursor back as a refused key does. A test with such a key showed the same, and the second rule cured both.

**Tests.** `TestAQuotaThatShutsForLongIsNotSpentOnRepeats`, `TestAQuotaIsNotSpentOnRepeatsBehindARefusedKey` and `TestAnExecutorThatIsRefusedKeepsItsTurnForLongerOnlyToSpareRepeats` failed first.

**On real processes.** All 17 of the tester's receivers with a quota got their whole quota of new events in nearly every period, with at most 2 repeats, and six under a steady flow caught up.
The script still reports a fault, for a receiver that takes one post at a time. The last release does no better with that, and [bug 65](bug-65-refused-webhook-event.md) has it.

**Cost.** An executor that alone is refused, with an answer, can keep its turn for up to five minutes more. A key that is always refused gets one more try after each outage.

**A rule that was taken back.** I also had a 503's `Retry-After` hold back every key. Another independent tester, a model, had five keys always answered so, and 1 of 200 other events came in 80 s.
Such a reply cannot show whom it speaks for, so it again holds only its own key. `TestA503sRetryAfterHoldsBackOnlyItsKey` failed first. On real processes all 200 came within 2.3 s, and a quota that answers so still got no repeat, in 2,200 posts where it was 1,165.

## A 429 with `Retry-After`

An independent tester, a model, found that a receiver which takes 8 posts at once, and answers more with `Retry-After: 5`, got 1.8 of the 40 a second that it could take. The last release gave it more.

**Cause.** Such an answer stops every key. The window then doubled each round and remembered no limit, so it earned the next pause within a second.

**Fix.** From the second such pause, posts are spaced in time (`pacer.go`), which suits a limit on posts at once and one on their rate alike. The pace starts at what the receiver took without one, and doubles each second.
After a refusal it falls to 70%, and takes about ten pauses to get back. It ends after twenty without a refusal, and is set aside whenever it does worse than none, as with refusals that come by chance.

| Posts a second, of a backlog, on simulated time | Could take | Before | Now |
|---|---|---|---|
| 8 at once, wait 1 s | 40 | 8 | 31 |
| 8 at once, wait 5 s | 40 | 1.6 | 27 |
| 20 a second, 5 ahead | 20 | 5 | 17 |
| 300 in 15 s | 20 | 20 | 20 |
| One in 100 refused by chance | | 129 | 108 |

The last row is the cost. It was 68 while a pace was tried again after every round without one.

`TestAReceiverThatSaysWhenToRetryIsSentMuchOfWhatItCanTake` failed first. On real processes the tester's four receivers had got 128 to 551 of 789 ends, and now 787 or 788 of 788, with no repeat, like the controls.

**What that broke.** Another independent tester, a model, gave three stray 429s in a quiet time. The pace then settled on the flow of that time, and a later burst of 1,000 took over 44 s, where the last release needs 2.
A round in which the courier ran out of events now sets no pace and ends any, and a pause counts for at most 5 s, so a pace lasts at most 100 s without a refusal.
`TestStrayRefusalsInAQuietTimeSlowNoLaterBurst` failed first. On real processes none of the tester's 17 receivers is held now, and those with true limits still keep up.
