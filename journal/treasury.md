# The treasury

## The problem

A model that tried Kestrel as an exchange would had to allow-list all 16 keys and write its own funding loop. That lets any token move money between keys, with no limit.
The only alert was for a balance under one coin, which says nothing of time: a cascade spends at a hundred times the day's rate.

## A top-up is an order

The leader submits an urgent order with `once`, whose `signer` is the treasury. The ledger, the lanes' repairs and the formats have no new rule, and exactly-once is inherited.
The keys are numbered in turn, so a new leader finds the newest, and those of the two days before it, by binary search. The decision is `treasury.Plan`.

These were set aside on paper, and not built:

| Option | Why not |
|---|---|
| Executors submit top-ups | 24 of them need a lease to agree, and a stolen executor could then spend the treasury. |
| Top-ups as a state of the ledger | A new stored format and checksum, for what the orders already record. |
| One treasury for all shards | A leader knows only its own keys' balances and queue. One for each shard needs no new message between shards, and no shard depends on another. It costs one more address to fund. |
| Further tries | They wait for finality, up to 20 minutes. A new top-up goes as soon as the no-op is mined. If a reorg runs both, one of our own keys has too much, within the cap. |

One rule withdraws a top-up: it is unsigned, and is held, or a minute old, or for a key that is out of service. That covers a restore, a pause, a retired key, a replaced treasury and a lowered cap.
A key that is halted gets nothing, since a thief who empties it would otherwise be paid the cap every day.

## The cap, with several signers

| Option | Bound | Why not |
|---|---|---|
| The ledger counts | The cap | A restore renews it, and signers enforce nothing. |
| Each signer counts its signatures | The cap for each signer | A bump or a hedge counts again. |
| Each signer has an equal share | The cap, trusting nobody | A signer that is down takes its share with it, and a hedge spends two shares. |
| **Count nonces, and merge the books** | The cap. With stores that lie, the cap for each signer. | Chosen, and the only one built |

A chain takes one transaction for a nonce, so a book holds the largest value signed at each. Merging is then a maximum, and repeats do no harm. A signer saves its book before it signs.
The leader builds its own from the journal, and exchanges it with the signers. It plans nothing until one has answered, since after a restore only they know.
A top-up that a no-op replaced still counts: a signer cannot see the chain, and should not take the stores' word for a refund.

## Ahead of need

Three scenarios of the simulation require that no key falls under `below`. Each starts with twice that.

| Expected spending | A steady rush, 7 times the balances | A queue behind full blocks | A burst that fits one block |
|---|---|---|---|
| None | Fails | Fails | Not run |
| Unmined slots and the queue alone | Fails | Passes, 2 top-ups | Not run |
| Two minutes at the key's pace alone | Passes, 18 top-ups | Passes, 16 top-ups | Fails |
| Both | Passes, 18 top-ups | Passes, 15 top-ups | Passes |

The pace climbs for a minute, so a cascade's start buys several small top-ups. Each costs 25,300 gas and the calls of a plain order, and one read of all the shard's accounts on that chain.
The pace is the leader's soft state. After an election it starts from nothing, and `below` alone protects the keys until a block has been mined.

## What failed

| Guess | What showed it wrong | Now |
|---|---|---|
| Half of `below` is a fair test of a cascade | Both tests passed with no look ahead at all. | They require `below` itself. |
| A lost history's top-up is found when its key is next used | With the cap reached no key is, and the checker found a transfer with no order. | After a recovery the leader looks them up. |
| Any `below` will do | On real processes, keys with 0.002 coins were `unfunded`, above a `below` of 0.001. | It must cover two no-ops at their ceiling. |
| A treasury's lane is like any `named_only` one | It showed `guard_unverified`, being no keeper. | It does not read the guard. |

## Evidence

- `TestTreasurySeeds` empties keys under the whole deck of faults. 1,500 seeds passed, with 2,402 top-ups.
- `sabotage.sh` removes four safeguards, and scenarios fail for each: the signers' cap, their books after a restore, waiting until a top-up shows in the balance, and keeping clients off the treasury.
- On real processes, 7,800 orders ran while a key was emptied and a node killed 13 times. All confirmed. The chain had 13 transfers, whose sum equalled the 13 confirmed top-ups to the wei.
- The lapse of the cap after 24 hours is tested only in the pure core.

## What an independent tester found

An independent tester, a model, tried these on real processes.

| Case | Result |
|---|---|
| Two shards and three chains, with nodes killed and paused, sends lost, an endpoint lagging, and top-ups reorganised | 260 drained balances had 260 top-ups. |
| A restore from a backup that lacks a top-up | It was found, and counted against the cap. |
| Every signer and store restarts, and then every key is emptied | Exactly the cap was paid. A raised cap took effect without a restart. |
| 2,000 orders on keys that can pay for a tenth of them | No key was seen under `below`. It paid 24 coins for a cascade that cost about 6, so a cap needs that much room. |
| Steady spending, with minutes of the cap left | **`status` said healthy,** and that the treasury would last 15 days. `funds_low` now also plans the coming hour's top-ups, and warns if the cap would cut them. It ignores payments that lapse in that hour. |
| `bench --cluster` with a treasury | **The audit called each top-up unrequested.** It now judges one like any order, and requires a plain transfer between the cluster's keys, from a lane that sends nothing else. It does not judge the need or the cap. |

`funds_low` makes `status` degraded while a balance loses over a sixtieth in a minute, and for some minutes after a cascade. The tests that require a healthy cluster give each key 100 coins, which at the simulator's fee would take 200,000 orders a minute from one key.
The simulation's checker exempts top-ups only from clients' replays, which is right. Not tried: a KMS, anvil, a replaced treasury key, and an upgrade.
