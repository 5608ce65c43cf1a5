# Bugs 716 to 719, 722 and 723: an order's story named a wrong cause, or none

**Found by** an independent tester, a model, which then mended them. **Fixed.** No trade was affected, since no rule reads a story.

**How they showed.** One stop on real processes was held up for 12 s, in about 45 ways. Each cause by itself was named rightly, as its author's scenarios had shown. These were not, and the first four were alike for plain and guarded orders.

| Bug | What held it up | The story said | Why |
|---|---|---|---|
| 716 | The stores were down, or the endpoints were through an election | 29 ms, and nothing unread | Only the leader knew when triggers had last been read. |
| 717 | The base fee passed its `max_fee` after it was signed | `stuck_lane` | A lane reports `fees_too_high` only for the ceiling. |
| 718 | A pause kept its signed call from being sent again | `endpoints` or `stuck_lane` | A paused lane sends nothing, so it keeps the health that it last had. |
| 719 | Dead endpoints, while it was blocked or rested after a wick | `failing_check` or `trigger` | `unread_ms` belongs to the first firing alone. |
| 722 | Nothing. The chain had made no block for 12 s. | 10 s unread | Triggers are read once a block. |
| 723 | A guarded order's earlier try reverted on chain while a later one was open. | The time of a later block as `included_at` | The revert shows only once the later try is over. It now takes its own block's agreed timestamp, or gives none. One seed of the simulation found it. |

`kestrel_stop_wait_seconds` also showed 0.1 s for a stop that an outage had fired 12 s late, so the main job's own number was blind to the worst faults.

Another seed showed an expired order blaming a halt for 0.4 s too much. The leader counts until it applies the expiry, and the story ends at that entry's time, so the excess pushed out an earlier cause. It is now taken from the latest one.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What outlasts a leader? | The time of each chain's last observation, which rides on that entry | The last entry's time misses dead endpoints. The follower may have restarted too. |
| What is an outage called once a stop has fired? | A new cause, `unread`, if the stop joins the queue within 10 s of its end | `endpoints` is wrong for dead stores or executors, and a new leader cannot know which it was. |
| How long was an outage? | At most the usual time of the blocks that were missed | The first missed block's timestamp is more exact, and passed in the simulation. On real processes it changed nothing, since an idle follower reports readings before their blocks. |
| Does the histogram count unread time? | Yes, all of it. That overstates a stop whose price crossed late in the outage. | Leaving it out hides every outage. Reading old blocks to find the crossing costs calls when they are scarcest. |
| How is a `max_fee` seen? | A stalled lane's first slot offers less than the base fee | A new health would change where the scheduler sends orders. |

**Wrong guesses.** I took `Watched` for the number of triggers that are read, but it counts the room of blocked and queued stops too. A book of blocked stops then looked like one long outage, which the older scenario of a failing check caught.
I also expected a large book far from its thresholds to look unread. It does not, since the nearest calls are reported at every block.

## Left as it is

- A signed call that miners leave out for its tip, under a ceiling, shows `stuck_lane`. Nothing tells that from censorship.
- A stop whose try is given up rests until the next reading, and that block counts as `trigger`.
- Endpoints that are too slow for any check show as `no_verdict`, and a chain that makes no block as `endpoints`.
- On a chain that makes few blocks, an outage is understated or missed.

**Tests.** `internal/lab/dst/late_causes_test.go` and `TestTheWaitOfAStopCountsAnOutageBeforeItFired`.
