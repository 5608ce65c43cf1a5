# Bug 164: what the page lost or never showed

**Found by** a model that tried Kestrel as an exchange would.

| What was wrong | What changed |
|---|---|
| Who paused a chain was lost at the next change of any setting, and who resumed it never showed | The ledger keeps the last change of the mode beside the last change of all. A list of all changes would answer more, but would need a bound and a call of its own. |
| An order lacked `max_fee` and `gas_limit` | It shows them |
| A lookup that met an election stayed failed | It is made again each second while the answer is a 429, a 5xx or none |
| "Method not supported" was reported as a rate limit | Nothing here. By reading, the one budget for each endpoint had ended that: only a true rate limit now counts as one. |

With it came the rest of the page. The address names the open order, so it can be copied. Earlier tries have a table, and a member links to its carrier.
A carrier's members were already listed after a lookup by hash, but vanished a second later while the first was open, since the dialog then followed that one by its key.

On a phone each table used to scroll sideways, with most of its columns out of sight. Hiding columns would lose the balance or the blocking nonce, which are what an operator is woken for. So each row becomes a card.

**The Grafana dashboard.** Holding its names against `/metrics` would pass a query with a wrong label or a broken expression. So CI starts a real Prometheus on a real cluster, and every query must return a series. That takes 7 s.
No Grafana could be installed, so the file has never been opened in one.
