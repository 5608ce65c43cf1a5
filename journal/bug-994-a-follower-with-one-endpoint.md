# Bug 994: a follower that loses one of two endpoints stalls its chain

**Fixed.** An independent tester, a model, found it.

**How it showed.** The follower's link to one endpoint drops packets, and every other executor reaches both. A stop whose trigger turned true was signed after 18 to 28 s.

**Cause.** The cursor still moves on one endpoint's word, so `reviewAdvance` is content. The lease moved only once the head that the follower attests stood still. That takes 10 s of counted silence, and `lags` then takes 2 s or a block more.

**Fix.** A heartbeat names the chains of which its executor reaches too few endpoints for a quorum, which a hanging poll shows after a second. Once the follower has been short for 2 s while another executor is not, the leader moves it.
The same script signs in 2.7 s. On 12 s blocks the follower had moved before the block came, three times of three.

| Option, not built | Verdict |
|---|---|
| Let the attested head stand still as soon as an endpoint is unreachable | It would still wait a block, which is 12 s on Ethereum. After every brief outage of a provider, all lanes would also move to the first executor to see it end. |
| A shorter silence | That decides much else, such as when one endpoint's word is enough. |

**Cost.** A field in the heartbeat, which version 8 ignores. Its executors never count as short, so during an upgrade a shared outage can move the follower to one of them, once.
An endpoint that answers the follower's polls, and fails only its reads, still takes the old time.

**Tests.** `TestAFollowerThatLosesOneOfTwoEndpointsIsSoonReplaced` fails without the fix. `TestAnEndpointThatAllLoseMovesNoFollower` shows its limit.
