# Comparing and reloading configurations

## The problem

Each node trusted its own `cluster.toml`. With one file wrong, on real processes: an executor with `confirmations = 0` confirmed
orders that a reorg undid, one with `shards = 1` answered 404 for half the orders, and a leader that lacked a chain accepted its
orders and worked none. An edited `shard` gave a key a second journal, because only the shard that lost the key refused the file.

## Who decides

| Option | For | Against |
|---|---|---|
| Keep the configuration in the ledger | One copy | A store could then widen a signer's policy, and editing the file would no longer work. |
| Refuse any node whose digest differs | Simple | Every rolling change is an outage, and the odd node may be the leader. |
| **Report digests, and settle each part by its own rule** | A change rolls out in any order | A rule for each part |

Only the third was built. Finality takes the strictest rule, since waiting is safe. Chains and keys go by majority, since neither
the union nor the intersection is safe: the union keeps watching a retired key, whose owner's next transaction halts the lane, and
the intersection lets one file stop a chain. A new leader decides nothing until most voters have reported. Stores keep each other's
reports, so that costs a failover nothing.

## One key, one journal

Comparing files cannot give this. If all of one shard's stores restart on an edited file, they agree with each other, and shards
do not talk. So each ledger records the keys that it **cedes**, for good, and a shard adds lanes for a key only once a signer has
seen every other shard cede it. Two shards cannot both take a key, since each needs the other's promise. The price is that a new
key needs every shard up once.

A registry in shard 0 would need the same relay, and would have to learn the keys of released clusters from the other shards.

## What the fault runs found

- Closing a lane while a write of its was in flight left the key out of the follower's next blocks. The simulation ended in a false
  halt in 2 of its first 88 seeds. The follower now gets a new lease whenever a lane opens or closes.
- A leader with a mistyped chain ID added that chain's lanes, which stay for ever. `chaos` found it. A leader now adds lanes from its
  own file only in an empty ledger, and signers that have not reported count against a majority.
- A signer that lacked the chain declined each request, so one forbidden order held its lane for good: 2 of 2,000 seeds. Such a signer
  now abstains.
- A leader that lacked a chain took its preset for it, and so waited for ever for a block on a chain that makes no empty ones: 1 of
  1,000 seeds. Reports now carry the whole profile, and the leader takes most nodes'.

## Reloading

Nodes poll, every 400 ms. A signal is one more step to forget on one host, and file notifications miss a renamed directory and do not cover
`file:` endpoints without a watch for each. A file that is cut off between two tables is valid TOML with fewer keys, so a
change counts only when two reads agree. If such a file stays, the other nodes outvote it.

## Tokens

Keeping the last good tokens made every kind of damage keep a revoked token alive. Now only sound lines count. A token stays valid
for one more read, 250 ms, so `cp` causes no 401. A file that may not be read gives 503, because the deployment steps pass through
that state between `tar` and `chown`.

## Not done: encrypting a store's disk

The key would have to lie on the same host for a store to restart by itself, and losing it would be a new way to lose orders. An
encrypted volume does the same job. A node's files are now private to its user even in a directory that others can read.
