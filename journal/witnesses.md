# Witnesses

With every store's disk put back to a snapshot, the restart gate sees voters that agree. If no transaction was sent since, the chain shows nothing
either. In `TestCancelledStopsDoNotTradeAfterARollback`, the released build traded all 100 cancelled stops. Something outside the stores has to remember.

## Naming a commit

Term and index are not enough. After a rollback the same term is elected again, and its log soon grows past the old index. So each leader begins with
an entry that holds a random ID, and the ledger keeps the last 256 IDs with the index of each one's last command. The start of the next term would
not do as the bound: Raft's own empty entry lies between, and can take the index of a lost cancellation.

## No forgery

| Option | Against |
|---|---|
| Believe any witness | One faulty executor halts the shard |
| Need two witnesses | A small cluster has one signer, and executors forget |
| An HMAC with a secret in the ledger | A rollback to before the secret, such as to a snapshot from before the upgrade, takes it away |
| A signature with the store's certificate | A signature for each showing |

The last was chosen. A leader shows at most one commit in each 20 ms tick, and each that cancels.

## Deposed, or rolled back

A deposed leader also lacks what a witness has seen. It needs no test of its own: the leader proposes the recovery in either case, and a deposed
one cannot commit it. A witness of a later generation starts a recovery above that generation. Refusing such a leader would leave a rollback to
before an earlier recovery with no way out.

## When witnesses are heard

Asking at the start of each term would make every failover wait for a paused signer. But stores go back only by starting again, which breaks their
connections. So a witness testifies once, in the first frame of each connection, and followers keep that too. A failover waits for nothing. Only a store that
has just started waits for the others. One second after the first witness was too short: in one seed of 3,000 that was a restarted executor, and those that
remembered were still on connections that a power cut had left open. The second then ran from the first witness that names a commit. In a later seed that was an executor
which had been cut off for 40 entries, and the stores served their old state for 80 ms. It now runs from the first signer that names one, and an executor's word starts the 6 s.

The first version showed commits only on the tick, and held back only signatures. Two runs that restarted the stores, cancelled, and rolled back
within milliseconds went unnoticed. Now requests wait for the witnesses too, and a cancellation is shown before its reply. Waiting for a signer's disk
before each reply would close the last moment, and would make accepting orders depend on signers.

Testifying only once was wrong. A voter can also fall behind without restarting. If the others then go back further, it leads, with testimonies that are older
than the loss, and a cancelled stop traded that way in the simulation. So a witness repeats its testimony to each new leader. Nothing waits for that.

## The signer's file

It is overwritten in place at each showing, and synced once a second, off the signing path. Replacing it by a rename needs a sync each time, on a disk that a
store may share. A torn write spoils the signature and leaves an empty witness. A signer that cannot write still signs and is named, since
a unit file from the last release gives it no writable directory.

## What a check from outside found

After a rollback, an order that had run was shown as `failed`, `expired`, and later as `confirmed`. The wait for witnesses held back requests and
signatures, but not the ledger's timers, and the order's expiry had passed since the snapshot. The simulation had missed it because its checker forgets
what the lost history did to an order.

The kind of fault is "something is decided before the past is trusted". Until the witnesses agree, entries now carry a disputed time, which stills every
timer, and no order is handed out for a check. The same reading showed that six seconds was no bound at all: a signer takes 13 s to decrypt 16 keys on two
cores, and executors that restarted with the stores remember nothing. A cancellation of a key that had run would have been answered "never executes". So the
countdown now starts only with a signer, or with a witness that names a commit. The price is that after a restart of everything, orders are refused, not
queued, until one signer is up.

Chains were still followed meanwhile. A lane that the snapshot lacked then started at the chain's nonce, before the recovery began, and so passed for one whose
lost transactions were all listed. Its keys would have run again without a word. Followers now wait for the witnesses too.
