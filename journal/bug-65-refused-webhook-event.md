# Bug 65: one refused event held back every other key of its shard

**Found by** a model that read the manual and the journal, which admitted it.

**How it showed.** In a test, a receiver refused one event, and the later pages had not come after 30 s.

**Cause.** A courier had only a cursor, and began again from it after each failure.

**Fix.** While it holds the turn, a courier keeps what is owed in a line for each key (`outbox.go`), and reads on. A refused line backs off by itself. The cursor stays before the oldest event that is owed, so nothing is lost, and `webhook_late` names the key.

The turn still passes on after 10 s without a success, since another executor may reach the receiver. With one refused event in a quiet hour, that would repeat all later events every 10 s. So the courier first posts the last taken event again, and keeps the turn if that works.

Keeping the refused keys in the ledger would spare the repeats of a failover. It needs a new format, and was not built.

**Tests.** `TestAnEventThatIsRefusedHoldsBackOnlyItsOwnKey`, which failed first, and three on simulated time in `outbox_test.go`. The cluster tests of webhooks pass unchanged. A refused key was not run on real processes.

**Cost.** While an event is refused, a failover or an election may repeat all that came after it, and new events wait behind those. Past 100,000 held events the courier stops reading. A dead receiver gets up to 50 posts a second from each shard, where it got one at a time.
