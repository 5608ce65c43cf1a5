# Tests that failed by timing

**The problem.** About one run of CI in three failed on some test that passed the next time. Each failure was another test's.

No test was dropped, shortened or retried. One cluster's checks were given more time. Every change to a test is listed here, for a second reader.

## Seen to fail

| Test | Cause | Change |
|---|---|---|
| `TestASlipInTheAllowListHoldsStopsAndIsWarnedOfBeforeTheyFire` | The test's. A leader that reads the new file first warns, is [outvoted](bug-271-false-warnings.md) by the nodes that have yet to, and warns again when one has. The test read its stop in between. | It waits for the stop's `last_check`, and still fails at once if the stop leaves `waiting`. |
| `deploy/alerts.test.ts` | The product's. A scrape made a chain's series of stops' waits, while another goroutine of that scrape read them. So a leader's first scrape could lack them. | None to that test. The store reads them after it has made them. Their unit test now registers them itself. |
| `TestANodesOwnLimitFailsNoOrder`, under the detector | Starvation, which its rig invited. That posted each call of a batch alone to an instrumented go-ethereum, which compressed every reply. Endpoints were then too slow for `max_check_age`. It had [failed so before](ci-side-by-side.md#what-was-taken-back). | It uses the faulty providers' rig, which keeps batches whole and now asks for no compression. Its refusals, steps and demands are the same. See below. |
| `TestGuardedStopsShareAPaidUpdate`, under the detector | The test's. Instrumented nodes took 350 to 480 ms to check and sign its 30 members, of the 500 that `max_check_age` allows. On a busy machine three checks came late, and the members then went alone, by a rule that version 7 has too. Each paid for an update. | **A setting changed:** its cluster has a `max_check_age` of 10 s. Its demands are the same. Beside four spinning processes on two cores, it failed 4 runs of 5 before, and none of 10 after. |
| Any that stops a cluster and resumes it | A stopped cluster gave up its block of ports, and a new one took it with a chance of 1 in 512. Two dozen tests resume one in each run. | None to a test. A stopped cluster's block is kept for it: see below. |

### A rig that starved itself

| On four busy cores, under the detector | Cases that failed | Each took | The test's processor time |
|---|---|---|---|
| As it was, three at once, one run | 2 of 3 | 232 to 244 s | 274 s |
| Batches kept whole, three at once, one run | 0 of 3 | 71 to 74 s | 116 s |
| No compression either, two at once, ten runs | 0 of 30 | 6 to 21 s | Not measured |

The other work on those cores differed from row to row, so the last row does not show what compression cost. It had a tenth of the second row's samples that name a function.

### Late checks cost sharing

That test's orders were split from 30 to 7 and then to 1, though by then a carrier of several might have been checked in time. Each pays for its own update, and the last was signed after 8 to 11 s. That is a cost of the product on a starved machine, and is not mended.

### Ports

| Option | Verdict |
|---|---|
| Each test holds the ports while its cluster is stopped | No: one did, and the next test would forget. It cannot cover the start of a `kestrel dev` either. |
| A file of recent blocks | No: processes with different `TMPDIR`s would not share it. |
| Resume on new ports | No: clients keep their URLs. |
| Leave a closed connection on the block's first port | Chosen. The system remembers it for a minute. A new cluster tries the port without `SO_REUSEADDR`, and so passes the block over. One that resumes listens as usual. |

A cluster that is killed leaves no such mark.

## Found by reading

| Test | Race | Change |
|---|---|---|
| The scenario `deadHolder` | A lane has no holder while its lease moves. The test would then have killed process 0, which is its own group. | It waits for a holder. |
| `TestAWatchTradesEachOpenStopOnce`, `TestWatchesOnAnvil` | So a shard has no follower. | They wait for one. |
| `TestWebhooksBringEveryEventInOrderWhileNodesAreKilled`, `TestOneCertificateIsRevokedUnderLoad`, `TestOnARealCluster`, the examples' `killNodes` | A status names no leader during an election. | They wait for one. |
| `TestWithTwoEndpointsRequiredNoCallIsSignedOnOne` | It demanded the order's `last_check` as soon as the status warned. | It waits for that or a signature, and then demands no signature. |
| `TestTriesThatAreOpenAtAnUpgradeEndTruly` | It drops every send, and needs nine orders signed. The load's backlog could take the lanes first, and a stuck lane takes no more. | The load's orders are mined first. |

## Under stress

Each of these ran on 12 cores that other work kept at a load of 50 to 130. `deploy/alerts.test.ts` failed once, and so did the test of a node's own limits, in a run that was moved to four cores. So these runs bound the rate of failures loosely, and do not show that one run in three has become rare.

| What | Runs |
|---|---|
| `./test` | Two with the race detector, and one without |
| `cmd/kestrel`, `devnet` and `bench`, with the detector | 1 |
| The chaos scenarios, four at once | 1 |
| The TypeScript tests | 2. In the first, four of the page's met a stale build of the client. |
| `.ci/run resolvers` | 5 |
| Eleven packages whose tests have goroutines and sockets, with the detector | 2 |

**On two cores** every package but the simulation passed, in three commands and not as the README's one. The chaos scenarios took 1,120 s, and `./test` 880 and 900 s. The simulation was not run so.
