# Bug 965: a lift that one shard refused read as an unknown outcome

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** One of two shards was recovering. `suspend lift --cancel` repeated for 10 s, and then said that its outcome was unknown. The other shard had been lifted.

**Cause.** The API answered 504 whenever some shard had the change and another did not, even if each had answered.

**A fix that was undone.** c091dfeb answered 409 at once if every shard's answer was known. But `suspend lift` beside a shard that is down names no setting for it, and lists again after an unknown outcome. A shard that came back during that request refused it, and the 409 then ended the command with the suspension still standing there. The page's test of bug 885 failed by that.

**Fix.** The API gives that 409 again. After any failure beside a silent shard, the command now lists anew, and stops only if the answer was definite and the same shards are silent.

**Test.** `TestALiftThatOneShardRefusesSaysSoAndThatTheOthersHaveIt`. The page's test of bug 885 has the shard that comes back.
