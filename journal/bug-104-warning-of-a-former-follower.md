# Bug 104: a former follower kept `endpoints_disagree` for good

**Found** by an independent tester, a model.

**How it showed.** Two endpoints' final blocks differed just as the chain's follower moved. Minutes later the former follower still raised the urgent warning, and advised removing an endpoint.

**Cause.** The warning compared the last final block of each endpoint, however old. Only the follower asks for them.

**Fix.** An executor that has not asked for 20 s compares nothing. The follower asks at least every 7.5 s.

**Test.** `TestADisputeOnFinalityIsForgottenByAProcessThatNoLongerAsks` failed first. The tester's case and its control pass on real processes.

**Cost.** None. The warning can outlast a move by 20 s.
