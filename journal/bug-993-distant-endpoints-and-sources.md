# Bug 993: with distant endpoints, orders with `append` jam their chain

**Fixed.** An independent tester, a model, found it.

**How it showed.** Both endpoints are 280 ms away. A move fires 300 stops with `append`, beside 10 other orders a second. After 42 s, 157 stops and 375 of the 400 others were unsigned.

**Cause.** A lane gets its ordinary batch and up to three that wait for sources, and checks them one after another. Each has `max_check_age` from when it was handed out.
Once a check takes over half of that, the second is always late, and makes the next late too. The scheduler blamed the orders, and quarantined them.

**Fix.** If a batch runs out of time beside another, and no write has been quick since it was handed out, its orders are not blamed, and the chain's lanes get one batch at a time.
The first write that leaves time for a second batch ends that. A new leader learns it again from one late batch. Retries of a failing source count for none of this, so they keep no lane.

On real processes all 300 stops are now signed within 4.5 s, and the others within 3.7 s, half of them in 0.6 s. That is one run.

**Cost.** While a lane has one batch at a time, an order with no source may wait for a lane that waits for one, for `max_check_age` each time. A source that hangs can bring that about on a quiet chain, until the next quick write.

| Option | Verdict |
|---|---|
| Begin only after a write that was slow, and in time | I built this first. When every order has a source, no write is ever in time, and the jam stayed. |
| The lane gives back a batch that cannot be in time | Not built. One kind of order would always lose. |
| The lane checks its batches side by side | Not built. They propose the same nonces. |

**Urgent orders then took every batch.** A second tester, a model, sent 20 to 100 urgent orders with `append` a second, 240 ms away. Each free lane took those, and nothing gave the others a turn. On one key, normal stops waited 16 s, until the stream ended. Version 8 signed none of them.
With a source that hangs, this was worse than version 8: orders with no source waited 9.6 s against 1.5 s on one key, and 13.2 against 5.4 s on four.

Now a lane that an urgent batch has kept from taking a second offers its next one to the lower priorities first. In a backlog it does so only if that batch signed nothing, since their nonces would hold up the urgent orders for blocks.
At first only a batch that had left an order out owed that turn. With four keys, retries then filled the urgent batches, no other order was ever offered, and those waited 10 to 13 s.
So an urgent order may wait for one more batch. On one key and a busy host, with the source hanging, the worst wait of an order with no source was 3.6 s, and 3.4 s in version 8 beside it. On four keys it was 1.3 and 1.4 s, where version 8 had 1.7 and 5.6.

An independent tester, a model, measured the turns' cost with a sound source, 280 ms away. Urgent orders' median wait rose from 0.7 s to 1.0 to 1.2 s, and the others' fell to the same from 3 to 14 s. In one run of five on one key, urgent orders waited 3.4 s, and at worst 9.1 s. That was not traced.

**Tests.** `TestOrdersWithSourcesJamNoLaneBehindDistantEndpoints` fails without the fix, calm, with an election and with the holder killed.
`TestUrgentOrdersWithASourceLeaveOthersATurnBehindDistantEndpoints` fails without the turns.
