# One judgement of health

`status`, the page and the alerts each had their own rules. All three could say healthy while every lane of a chain was unfunded, a stop was held, or
triggers could not be read. And `status` could say `degraded` with no reason, since its word looked at lanes and its text did not.

| Option | Verdict |
|---|---|
| Add each missing case to each of the three | That is how they came to differ. |
| Judge in the API, and export that as metrics | Each scrape of each executor would ask every leader for an overview. |
| **Judge in the leader, by what becomes of orders, and raise warnings** | Kept. Warnings already reached all three. |

The API adds only what no one leader can say, as `troubles`: shards that do not answer, nodes that are down, and the chains and lanes that take no orders.
`healthy` now means that both lists are empty, so `degraded` always has a reason. The page and the command line only print them.

- **`orders_stalled` names no cause.** It says that orders are due, lanes would take them, and none has been signed for 15 s. Earlier stalls under `healthy` each had
  a different cause, so a list of causes would miss the next.
- **A resting order that expires is no loss.** An exchange has those all day, and would never be healthy. It raises a lesser alert, from a counter.
- **Reverts and fees count when they are mined.** I first showed the fees of final transactions. On the models of Base and Arbitrum the page then said that
  17,000 mined orders had cost nothing, as it would have for a quarter of an hour.
- **The page no longer calls a wait of a second a problem.** On a full chain it is the design, and the queue's table shows it.

An election forgets the counts behind `orders_lost` and `orders_reverting`. Dead nodes raise no alert of Kestrel's own: Prometheus's `up` shows them.
