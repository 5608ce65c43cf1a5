# The backup pulls the committed log, and the stores keep nothing for it

## Problem

There was no backup. Copying a store's directory was the obvious substitute, and stores restored that way ran a key twice. A backup
has to stay under 5 s behind at 3,000 orders/s without slowing the leader, and it holds signatures and resting stops.

## Where it runs

| Option | Why not, or why |
|---|---|
| Inside the leader | Every store would hold the target's credentials, and compression and a hanging upload would share the leader's process. |
| A Raft learner | The leader keeps up to 16 GiB of log for a live follower, so a slow target would fill its disk. It would also be in every membership decision. |
| Frequent checkpoints of Pebble, uploading only new files | Checkpoints are 5 s apart, which is the whole allowance, and compactions would upload old data again. |
| **A process that asks any store for committed entries** | Chosen. The stores pin nothing. If the log has moved on, the backup takes a new base. |

Only the last was built; the others fail a requirement outright. Each request has its own connection, which costs a shard of five about six TLS
handshakes a second and leaves no session to repair. A base is sealed into a local file before its upload, because a link that is not
read for 4 s closes, and because a failing target should not make a store send its state twice.

The stores measure the lag from what the backup tells them. Measured in the backup, it would vanish just when the backup dies.

## The library

Each was linked into the 53.7 MB binary, which had none of them, with one put, get and list.

| Library | Binary | Modules in it |
|---|---|---|
| minio-go 7.4.1 | +2.1 MB | 85 |
| AWS SDK v2, with `config` and `s3` | +12.0 MB | 93 |
| gocloud.dev/blob, with `s3blob` and `fileblob` | +15.6 MB | 105 |

gocloud would have saved the 80 lines for directories. minio-go was chosen for its size.

## Keys

age encrypts to a public key, so the secret is on no host. That has two costs. The backup cannot read what it wrote, so an object's name carries all
that is needed to resume: indexes, generation and a checksum of its last entry. And age does not say who wrote a file, so the public key is
kept off `cluster.toml` and given only to the backup's host. Signing each object with the backup's certificate was the alternative; a restore would then have
depended on the old certificate authority surviving the disaster.

## Two histories

Stores that are rolled back, or bootstrapped again after a loss, have the same generation and another log. Appending would splice two
histories. Refusing would leave the cluster without a backup until someone noticed. Starting afresh would let a restore pick an empty state over
the good one. So the backup starts a series that is marked as forked, and a restore makes the operator choose.

## Measured

At 3,000 orders/s on a machine with a load average of 45 to 65 on 32 cores, to SeaweedFS on loopback: lag p50 0.5 s and worst 2.6 s; 10 s of CPU and 71 MB for
360,000 orders; and 11 s to restore them from the log alone. Decrypting and decompressing is 0.5 s of that, so replay is the cost, at about 30 µs an order. That is why a base is
due by the log's size and not only by the clock.

## What went wrong

- The restore first replayed through the store's own `Apply`, and crashed as soon as that began to ask the replica for its status. It now feeds the ledger directly.
- It first reported the target's timestamp of the last object as the time reached. Copying a directory resets those, so it now reports the last command's own time.
