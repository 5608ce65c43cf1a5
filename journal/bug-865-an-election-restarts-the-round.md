# Bug 865: each election began the slow round again

An independent tester, a model, found it.

**What happened.** With elections 15 s apart and a round of 20 s, a change with no event was found after 95 s.

**Why.** The round's place and credit were the leader's.

**The mend.** The place follows from the clock, the time of the watch's last change and the number of its subjects. Saving it in the log was rejected, since an idle shard would write for it.

**What it cost.** A new leader repeats the last 30 s of the round. Subjects whose turn fell earlier in a longer outage wait for the next.

**Tests.** `TestTheSlowRoundKeepsItsPlaceThroughElections`.
