# Pools of executors, and revoking one certificate

## Problem

Each executor needed a table in every host's file and a certificate from the operator, which an autoscaler cannot prepare. One that had gone showed as down for ever.
And after one leaked certificate, the only remedy was a new authority, with three rolling restarts.

## Who a new executor is

| Option | Verdict |
|---|---|
| A join token, for which a store issues a certificate | The authority's key would have to be on the stores, and the token leaks as a shared certificate does. Not built. |
| An intermediate authority on each executor | The same secret in every image, with more to verify. Not built. |
| Several processes under one name | Reports, leases and witnesses go by name, so they would overwrite each other. |
| **One certificate for the pool, and a suffix that each process picks** | Chosen. The suffix travels in the TLS handshake, as one more offered protocol, so it costs no round trip and no message changes. |

The price is that members with one certificate are revoked together. Any scheme with nothing to prepare has such a shared secret, and that is what leaks. Members with a newer
certificate of the same pool go on, so replacing it needs no outage.

## What had assumed a fixed list

| Place | With members that come and go | Now |
|---|---|---|
| The leader's copy of each node's file, who lost which lease, and the log's memory of dropped connections | Each grew by one entry for each name | Entries of nodes that have gone are dropped. |
| A store's panel of witnesses | It grew too, but a commit that no leader has judged must not be forgotten. | Members that have left share one entry, with the newest commit. |
| Waiting for every witness | Leaving a pool out would let signers alone end the wait. | A pool never counts as heard, so a store that starts waits its 1 s, or 6 s in a new cluster. |
| The vote on whose file is right | An old image would prevail by being scaled out. | Members that agree have one vote. |

## Revoking

| Option | Verdict |
|---|---|
| A list in the ledger | A signer would depend on the stores for whom it serves, each shard has its own ledger, and a restore would take a revocation back. Not built. |
| A signed X.509 revocation list | One more file to copy, reload and compare. Not built. |
| **Serial numbers in `cluster.toml`** | Chosen. That file is reloaded and compared already, so a host that missed the change is named. |

A check in the handshake alone would leave the thief's open connections. Each connection's watchdog therefore repeats it every second.
The list is compared only once it has an entry, so builds of versions 3 and 4 agree on a file without one.

## What was run

The fault scenario `autoscaling` stops, kills, pauses and cuts off members that hold lanes, and then revokes their certificate beside members with a new one.

One run of 90 s at 1,000 orders/s, with the audit. A cluster of 61c641e was upgraded node by node, with `status` healthy at each of three readings in between. It then got a pool and a webhook by a reload.
57 members were started, and all but the last three were ended within seconds, by SIGTERM and SIGKILL in turn. `status` was healthy a second later. The pool's certificate was then revoked, and its
members were cut off 1.4 s after the command. The audit was clean, and no order failed that should not have.

The longest ready wait was 601 ms, and the p99 304 ms. The machine was at a load of about 80 on 32 cores, so that does not say what scaling itself costs.
