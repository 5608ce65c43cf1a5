# Bug 148: an outage swapped a tag's exclusive orders

**Found by** an independent tester, a model, once, in a record of a mixed load with one endpoint of two down for 12 s.

**Cause.** An order whose check had no verdict kept its tag's turn for 5 s and two blocks, so that one unreadable order could not hold the rest. An outage uses that time up too.
Every order of the tag then left the row and napped, and whichever woke first after the outage went first. The time is counted for the tag, so the second order lost its turn at its first try, before any delay was shown.

It was rare only because few tags had orders waiting. `TestAnOutageReordersNoTag` holds ten through outages of five lengths. Before the fix they swapped in 1 of 5 with one endpoint down, in none with both, and in 3 of 5 with every signer down.

| Option | Verdict |
|---|---|
| Never pass an order without a verdict | One unreadable order would hold its tag's stops until it expired. |
| Stop the count while no new block is agreed | Misses the signers, and endpoints that serve blocks but no calls. |
| Try the older one again just before each younger one | The outage can end between the two. |
| The younger one is first checked without being signed | My plan, until the test showed the signers. |
| The younger one rehearses | Chosen. The others were not built. |

**Rule.** An order is passed only if it has had no verdict *after* a younger one of its tag got through. The younger is handed out for a turn that the ledger refuses, so it goes through endpoints, a signer and the log without effect.
On that refusal the older orders get their places back, and a second more. Nothing is diagnosed, and only the leader knows of it.

**Cost.** One check and one refused signature after an outage, and a second more behind an order that really is unreadable. A new outage that begins within that second and outlasts it is still taken for the order's own trouble.
