# Bug 20: one token could fill a shard, and some orders passed both bounds

**Found by** independent testers, which were models.

**How it showed.** One confined token rested 1,849 stops of 1.15 MB. Then 50 of 50 urgent orders of other tags got 429, under `healthy`. Separately, with `max_queued` and `max_waiting`
both at 10, a shard took 300 of 300 orders whose `after` named a confirmed key.

**Cause.** The last tenth of the 2 GiB was rationed by the count of orders, and 187 large ones fill it. Nothing knew whose the bytes were. An order with `after` was judged as a waiting one, though it could be queued at once.
The same mistake let in any number of orders whose time or trigger came a moment later: they left the count of waiting orders, and nothing refused them as queued ones.

**Fix.**

- The ledger counts each token's bytes and unsigned orders, beside its cache. That is not replicated state, so it needs no new version.
- A token sees a bound as used by `(10 × total + own) / 11`. A token that has everything stops exactly at the bound, as before. Any that has less still has room then.
- The ration counts an order once more for each 16 KiB.
- Due orders past `max_queued` count as waiting, and an order with `after` needs room in the queue too.
- `shard_full` names the token, from when it is rationed.

| Option | Verdict |
|---|---|
| Ration by bytes alone | A token that may use many tags gets a ration for each. |
| A fixed share for each token | Most exchanges have one token for orders, and would lose the rest. |
| Keep the end of the bound for tokens that hold little | A team with many sound stops would be refused along with the one that filled the shard. |
| A threshold that falls with the token's own share | Chosen |

The others were weighed by argument, and not built.

**Tests.** `TestOneTokenCannotTakeAllOfAShardsRoom` and `TestOrdersThatAreDueAsTheyArriveAreBoundedToo`. Both failed first.

**On real processes.** The token was rationed at 1,666 orders, `status` named it, and 50 of 50 urgent orders of others got 202. The control passed too. The case with `after` was run only as a unit test.

**Cost.** With several tokens, orders may take 2.2 GiB and `max_waiting` may be passed by a tenth. Before version 4 orders have no token, so all get that stretch.
Teams that share a token share its room.
