# Every transaction names its order

## The problem

After a shard had lost commits, nothing on chain said which key a lost transaction had run. A recovery compared calls, and equal calls cannot be told apart.
So it called a roll of the clients, matched slices by their turn, and asked about revisions. Independent testers, models, still made keys trade twice in bugs 133 and 138.
This page is about putting the answer on chain. The ledger's lookup is built on it.

## Where the mark goes

| Place | Why not, or why |
|---|---|
| After the calldata | Some contracts check the length, and orders with `append` end in a source's bytes. Not built. |
| The low bits of the fee cap or the gas limit | There are too few bits for a key, and a bump must change them. Not built. |
| **One entry of the access list** | No contract can see it, and it holds 52 bytes. Measured on go-ethereum and anvil: 4,300 gas, and 8,228 on go-ethereum with the Glamsterdam fork. |

That is 1.4% of an order of 300,000 gas, and a fifth more for a no-op. It adds 57 bytes to a transaction, which the 200 that are set aside for an envelope's L1 fee still cover. It adds no wait.

## What it holds

[The format](../docs/security.md#marks) is in the manual. Three things changed between the first sketch and the code.

- The sketch left the keyed hashes in the open. Two tries of a key, and two members of a set, could then be linked by anyone, and the revision read. The name is now masked by a hash of the authenticator, which costs two more hashes.
- The authenticator first covered only the name and the slot. Someone with the signing key could then have copied a pending mark onto another call, and a recovery would have confirmed the order. It covers the call too.
- A set was first hashed by its `oco` name alone. Sets belong to a tag, so one trader's `exit` would have won everybody's. Both faults were found by a second model, reading the interface.

The four fixed bytes let a store tell a mark that it cannot open from no mark. So a wrong secret shows, and is not taken for "this key never ran".

## The hash

Every store rebuilds each mark, so it is on the path that bounds a shard's rate. `BenchmarkMark` makes one for an order with a set and 164 bytes of data. These runs alternated, on four busy cores.

| Hash | Three runs, in µs | Allocations |
|---|---|---|
| HMAC with SHA-256, and SHA-512 for the mask (commit b8fdd5c9) | 4.3, 4.8, 4.9 | 36 |
| **SHA-256 with the secret in front, cut to 18 bytes** | 0.87, 0.91, 0.89 | 0 |

HMAC guards against extending a hash. No more than 18 of the 32 bytes ever leave the function, so there is nothing to extend. The work runs in `Prove`, beside the ledger's own goroutine.

## The secret

It must outlive every store, be the same in all shards, and reach a cluster of version 5 without a visit to each host.

| Source | Fault |
|---|---|
| The cluster's `id` | It is in the authority's name, in handshakes and in logs. |
| A signing key | A KMS gives no two equal signatures, and keys are retired. |
| The authority's key | It is replaced, and may be kept offline. |
| A setting | `cluster.toml` goes to every host and into repositories, and version 5 refuses unknown settings. |
| A file on each store | Every host needs a visit before the upgrade, and a deployment that follows the older manual would lack it. |
| **The operator's file, sent with the raise** | It is one more file in a folder that is backed up already. |

The secret is part of the entry that raises the version, so no shard is ever at version 6 without one, and replicas cannot differ. A new cluster has no `upgrade`, so `init` also puts it in each store's credentials, which hosts get anyway.
Stores whose credentials lack it start at version 5 and wait for `upgrade`. That command makes a secret only if no shard has one and none is recovering, since the lost history may have had one. A recovery waits for the upgrade, so at first a cluster that had never been raised could do neither. `--new-secret` is for that case. Used wrongly, it leaves each lost transaction listed for the operator. The file carries a check, so damage is not taken for another secret.

Holders get the secret with their lease, and signers never do: they sign the mark that they are given, and the ledger refuses a wrong one.

## The gas

`Fees.Gas` stays the call's, and `Fees.MarkGas` is beside it. So every recheck, hint and policy rule that reads a call's limit is unchanged, and only prices divide by the sum.

- Always adding 8,228 would need no knowledge of the chain, and unused gas is free. But a call would then run with 3,928 more than it was simulated with, and `max_fee` would buy a lower price. Not built.
- The default `max_gas` is the most that Ethereum takes, so the mark cannot always go on top. Refusing such orders would break programs that work today. There, and at a block's limit, it comes out of the call's gas, which is 0.03% of the default.
- At first that cut also applied while the call itself did not fit. The simulation's seed 1726 bumped a call while blocks were small, and left it 4,300 short for when they grew. A limit now cuts only what it alone keeps out.
- Arbitrum charges gas for bytes, and an unknown chain may have had Glamsterdam. On such chains a lane estimates a bare transfer, at most every 10 s and only with a check. Less than 21,000 shows the fork. More is the charge for about twice a mark's bytes, and is added.
  That was tried on the simulator and on go-ethereum, and on no Arbitrum node. Ethereum's own fork will need its chain ID in `gasprices.go`.

## Evidence

The simulation's chain charges for access lists, and rebuilds every mark from the manual's format with none of the product's code. With the set left out of the mark, or its gas left off the limit, 39 of 40 seeds fail.
The audit has no secret, and checks what is left: the shape, that no two slots share a mark, and that a lane which has begun to mark never stops. Every run on go-ethereum and anvil opens the mark of each mined transaction.
