# Bug 983: a burst was signed beyond the relays' quota, and its no-ops queued for that too

**Fixed.** An independent tester, a model, found it on real processes, with no fault.

**How it showed.** Two relays took 5 sends a second each, and 1,000 orders with `once` came at once. All were signed. After 50 s half got no-ops and failed as `delayed`, and the last nonce stayed open for over 191 s. Stating the quota changed nothing.

**Causes.** A lane's room counted only the `rpc` endpoints' quota. On a public chain checks spend that too, so it is known before much is signed. Only sends spend a relay's.
And the clock's no-op [goes to a relay first](private-sending.md), to tell an outage from a shunned call. So each waited for the same quota.

**Fix.** All lanes together may have 10 s of the lowest relay's quota signed and not yet taken. A quota that is neither stated nor met is taken to be 12 sends a second.
A lane may also have four times as much as a relay has taken from it in one send, until the quota keeps something back. So a relay with no limit soon gets whole batches. The bound counts slots, so a carrier is one.

A no-op that the quota keeps from a relay goes to the nodes, if anything of its lane was taken in the last 20 s. Otherwise it waits as before, since a relay that refuses everything for its rate is in an outage.

| Real processes, one run each | Orders that failed | Oldest open nonce |
|---|---|---|
| Learnt | 0 | 10 s |
| Stated | 0 | 6 s |
| Stated, with the guard | 0 | 5 s |

**The first fix was not enough,** as a second tester, a model, showed. A relay with no limit carried a burst and went down, beside one that took 5 a second. The next burst of 2,000 was signed whole, and 1,544 nonces were open after 150 s.
What a relay had taken had no age, so it now counts for one second. And what the quota kept back was offered to the dead relay, whose failure hid that it only waited. It now stays with the sound one, while the other fails its polls. Going by its failed sends, as I first did, kept a relay that had come back unused for 30 s.
Counting only sends that are in no block yet needed no timer, but on quick blocks it took the room away in the middle of a burst. Public endpoints still get that last offer: their checks already bound what is signed.

**Not built.** A bound from the known quota alone: one that is not stated shows only after the first burst has been signed. Sparing the relays the no-ops of calls that they never had: a new holder cannot know which those are.

**Cost.** Without a stated quota, each burst on a private chain starts with 120 slots over all lanes, and takes a send's round trip for each fourfold. On a busy host, 2,000 orders on 16 keys 100 ms away were mined after a median of 2.0 s, against 0.7 to 1.2 s in version 8. Once what a relay had taken aged, a second burst through distant relays took 7.4 s against 3.6, in one run each. A relay that takes under 3 sends a second, and whose quota is not stated, can still cost some of those 120 their tries. Their nonces close in time.

**Tests.** `TestALaneSignsNoMoreThanItsRelaysQuotaCarries` and `TestNoopsDoNotQueueForARelaysQuota` failed first. The simulation's relays have no quota, which is why no seed showed it.
