// Package dst runs the whole system in one goroutine, on simulated time, from one seed. It has only tests.
//
// The production code under test is the ledger, the dispatcher, the consensus core with its restart
// gate, the lanes, the followers and signer.Decide. The shells around them (store, replica,
// storeclient, executor, signer and ethrpc.Client) have stand-ins here, which must change when they do.
//
// A seed draws the cluster's shape, its chains, the rates of everyday trouble, a deck of faults and
// the clients' work. The checker (checker_test.go, rules_test.go) judges every step. Then all faults
// end, and within 60 simulated seconds every gap must fill and every order end (settle_test.go).
//
//	go test ./internal/lab/dst                                        the scenarios and a fixed set of seeds
//	go test ./internal/lab/dst -run TestSeeds -v -seeds 10000         more seeds, and what they exercised
//	go test ./internal/lab/dst -run TestSeeds -seed 7 -seeds 1 -story one run, step by step
//	internal/lab/dst/sabotage.sh                                      which tests notice when a safeguard is removed
//
// A seed's run changes with the code, so each bug that one finds becomes a scenario in found_test.go.
// field_test.go has a scenario for each of 20 faults that users of other transaction managers have
// reported. The alarm that case 19 asks for is KestrelRunOfReverts, tested in deploy/alerts_test.yml.
package dst
