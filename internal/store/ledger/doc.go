// Package ledger is a shard's replicated state machine: its orders, leases and journal.
//
// It enforces these itself, so that no buggy or stale executor can break them:
//
//  1. A key gets a slot only when final blocks have made all its earlier ones void, or those have its ticket on the same guard. It is never forgotten.
//  2. A slot carries one call, for ever, or no-ops. Once its order is stopped for good, only no-ops.
//  3. A nonce is allocated by the write that journals its transaction, and in no other way.
//  4. Every write for a lane or chain carries its current epoch.
//  5. Only a final block ends a try, and only an adoption, or the reorg of that block, changes an order's end.
//
// For 5 it takes the follower's word on which blocks are agreed and final. It also keeps a lane from signing a call
// beyond its chain's window of unmined nonces, which a recovery's fence rests on.
//
// Apply is deterministic: it depends on the state and the command alone, never on what happens to
// be cached, and a bad command gets a refusal, never a panic. Open orders without a block live in
// memory. The rest is written behind, in checkpoints, and read back on demand; the Raft log covers
// what a crash loses.
//
// A Ledger is not safe for concurrent use.
//
// # Files
//
// Begin with apply.go, which takes a command, and journal.go, which gives out nonces.
//
//   - The log: command, apply, settings, placement, lineage, checksum, minutes.
//   - Memory and disk: ledger, records, schema, open, cache, fetch, checkpoint.
//   - An order's life: submit, orders, transitions, timers, triggers, journal, prove, tries.
//   - Orders that depend on each other: groups, after, teams, forerunners, doom.
//   - Following a chain: observe, blocks, receipts, nonces, halts, causes. For the reorg of a final block: forks, undone.
//   - Reading: scan*, find, events, book*, tallies.
//   - The archive and retention: ended, shrink*. For a backup's parts: eras.
//   - guard_*: carriers, their members and their tickets.
//   - watches*: definitions, subjects and runs. Package subject decides what an answer calls for.
//   - outside*: transactions that the journal lacks, and their adoption.
//   - recovery*: a store that has gone back in time.
//   - formatN_*: rules that ended with version N, kept to replay old logs. Their effect must never change.
package ledger
