// Package sweep runs the real scheduler and the real slot decision against seeded markets, in simulated time,
// and holds them to the ideal sender. A market takes a fraction of a second, so thousands can be tried.
//
// Between the two cores it stands in for the ledger, the checks, the signers and the pool, with fixed
// delays and no faults. Package dst has the faults. All of it is in test files:
//
//	go test ./internal/lab/sweep -run TestMarkets -v -markets 400 -first 1000000
package sweep
