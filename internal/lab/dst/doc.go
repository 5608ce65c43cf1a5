// Package dst runs the whole system in one goroutine, on simulated time, from one seed. It has only tests.
//
// The production code under test is the ledger, the dispatcher, the scheduler, the consensus core with its restart
// gate, the lanes, the followers, the endpoint core and signer.Decide. The shells around them (store, replica,
// storeclient, executor, signer and ethrpc.Client) have stand-ins here, which must change when they do.
//
// Seeds tell four kinds of story. The checker (checker_test.go, rules_test.go, gaps_test.go) judges every step of each.
//
//   - TestSeeds draws the cluster's shape, its chains, the rates of everyday trouble, a deck of faults and the
//     clients' work. Then all faults end. Every gap must fill within 60 simulated seconds, and every order end
//     within that and the time that a full chain needs for its queue (settle_test.go).
//   - TestMarkets runs a cascade into a full chain, with at most one failure. No order may be lost or get a no-op.
//   - TestLastingFaults breaks one part for good. Within 20 s orders must go through as if it were not there.
//   - TestGapsFillAmidFaults has miners shun calls, while parts that have a spare fail in turn. None stops the 60 s.
//
// Each is told again of a cluster with a guard, by TestGuardedSeeds and its like. The chains run a model of that contract (guard_test.go),
// and the checker reads every carrier's bytes (seats_test.go, members_test.go).
// TestShardedSeeds and TestGuardedShardedSeeds tell the first of two shards, with up to 16 keys (shards_test.go).
//
// TestWatchedSeeds and TestGuardedWatchedSeeds add a venue with stops on chain, and a watch of it (watches_test.go).
//
// TestSeedsWithTinyLimits has a few hundred orders reach the leader's limits on entries, messages and steps (bounds_test.go).
// TestALeaderKnowsNothingThatANewOneWouldNot compares it with a second one that is built from its ledger (second_leader_test.go).
//
// TestEveryWaitEnds ties orders to each other on a chain whose finality is slow, and judges their waits (waits_test.go). It takes a twentieth of -seeds.
//
// -seeds sets the number for the first. The second takes a tenth of it, the third a hundredth for each fault, and the fourth a twentieth.
//
//	go test ./internal/lab/dst                                        the scenarios and a fixed set of seeds
//	go test ./internal/lab/dst -run TestSeeds -v -seeds 10000         more seeds, and what they exercised
//	go test ./internal/lab/dst -run TestSeeds -full 1 -slow 0.3       only chains that fill, and more with 12 s blocks
//	go test ./internal/lab/dst -run TestSeeds -endpoints              mostly endpoints' faults, in longer runs
//	go test ./internal/lab/dst -run TestSeeds -seed 7 -seeds 1 -story one run, step by step
//	internal/lab/dst/sabotage.sh                                      which tests notice when a safeguard is removed
//
// A seed's run changes with the code, so each bug that one finds becomes a scenario in found_test.go.
// field_test.go has a scenario for each of 20 faults that users of other transaction managers have
// reported. The alarm that case 19 asks for is KestrelRunOfReverts, tested in deploy/alerts_test.yml.
package dst
