# Bug 85: the soak's judge excused failures that it had found

**Found** by models that read the checks against the promises. **Partly fixed.** Several soaks failed, the judge was changed, and the same record was judged again ([soak.md](soak.md)).

**Fixed: two excuses are deleted.**

- A stop that a wick cancelled during the upgrade passed, on any executor. The release that did so is no longer the one that a soak upgrades from: a40bbd0 keeps a fired stop at either of its versions.
- A sound call behind shunned ones could be given up after 48 s. Kestrel no longer does that ([bug 33](bug-33-no-trial-of-its-own.md)).

`TestTheJudgeFindsEachPlantedViolationAndNothingElse` plants both, and failed on both before the change. **No soak has run under the stricter judge.**

**Open.**

- After trading ends, orders have 3 minutes to end, and on the full chain up to the run's length more. No rule asks that an unsigned order is signed meanwhile. A fee over the ceiling is excused even if Kestrel's own load caused it.
- No soak of 30 minutes has passed its judge as that stood when the run began.
- The soak has one shard, no 12 s blocks and no pools, and rests its load during the recovery.

**Test.** `TestOpenBug85TheJudgeNoticesAnIdleDrain` plants a plain order that waits unsigned for 107 s beside empty blocks. The judge finds nothing.
A fix would bound the drain by the time that the ideal sender needs. Its limits need whole soaks to try them, and there was no time for one.
