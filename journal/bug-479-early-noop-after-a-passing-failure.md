# Bug 479: a stop whose check had failed for a moment gets an early no-op

**Found by** the audits of two soaks at a840f80d. **Open.** The cause is not proved, no fix was tried, and no test shows it.

**How it shows.** With seed 351104412 and quotas, ten of 347,056 orders lost a try as `delayed`, though their lane had not stood still for 25 s. The audit calls that `untrue_reason`. Nothing was lost or doubled. The two that I followed were confirmed on a later try, and one with `once` would have failed.

All ten were stops in one lane of a chain with a public pool, with a dozen or more nonces ahead of them. No reorg of that chain fell between a signature and its no-op, so this is not [bug 437](bug-437-a-pooled-stop-behind-a-gap.md).

| | Nine stops | One stop |
|---|---|---|
| Signed | Together, in a fee spike | Just after one |
| Sent | Yes | Never |
| Its precondition or call failed | From 1 to 4 s after that | Until 5 s after that |
| Its trigger was false | For most of the wait | Until the end of the wait |
| Its no-op came | After 15 to 17 s, each as it came to stand first | After 11 s, as it came to stand first |

With seed 2685829775, 118 of 5,292,158 orders did. The two that I followed look the same, on a public pool and on a sequencer. So do over a hundred stops of that record whose no-ops came after 5 to 13 s, but I did not match those to the 118 key by key. Ninety-two of them were signed in one second, and never sent.

**A guess.** `isKeptBack` gives a no-op at once to a first call that has a failed verdict and seems missing from the pool. The failures in the table had been over for 5 s or more by then. Either nothing had checked the calls again, or a new check asked for the trigger, which a fired stop should be spared for 60 s.

**To see it,** run `kestrel soak DIR --seed 351104412 --quota 10000 --rate 200`. The same seed had ten such tries at b84b08e3 too, but the five that were traced then were bug 437. A soak runs in real time, so a seed does not repeat it exactly.
