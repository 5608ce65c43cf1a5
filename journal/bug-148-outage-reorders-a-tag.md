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
| The younger one rehearses | Chosen at first. It was [replaced](#silence-decides-nothing). |

**The first rule.** An order is passed only if it has had no verdict *after* a younger one of its tag got through. The younger is handed out for a turn that the ledger refuses, so it goes through endpoints, a signer and the log without effect.
On that refusal the older orders get their places back, and a second more. Nothing is diagnosed, and only the leader knows of it.

**Cost.** One check and one refused signature after an outage, and a second more behind an order that really is unreadable.

## The test

An independent tester, a model, ran tags of five or six orders on real processes. In some, each order's precondition needed the effect of the one before. Endpoints were down, paused, behind, slow or rate-limited, and signers, executors and leaders were killed or stopped.
Single outages did no harm: 746 tags kept their order. Outages that come back did.

| Found | Cause | Now |
|---|---|---|
| **Sound orders failed.** One endpoint was down ten times for 7.5 s, and up for 30 to 1,000 ms between. Of 500 orders with such preconditions, 299 ended `precondition_failed`. | A rehearsal's false check counted, though it was false only for lack of the older order. | It is no verdict. None of the 500 fails. |
| Tags swapped, 3 of 30 in one run and none in two others. | The outage came back just after a rehearsal. From then on any order could pass, at any time. | Only the order that rehearsed may pass, and not once it has had no verdict itself. |
| In the scheduler's rig, a tag swapped while checks were scarce. | An order that waited among the failing left its row unnoticed. | That is a lapse too. |

I did not let a false check count as proof that the outage is over, since it shows nothing of the signers. So a false order behind an unreadable one stays queued until that one goes or ends, or a later one passes it.
One case is left: an outage that lifts for exactly one order's rehearsal, and ends between the older one's last check and that order's next. It gives the very answers that an unreadable order gives.
That is in the tree at 111ccfb0.

## Silence decides nothing

The last case shows that no rule which passes an order for its silence can be right: some outage gives the same answers. My wrong guess was that "unreadable" is one thing. It is two.
Mostly the endpoints do answer, and agree: the address has no code, the answer is too short, the gas runs out. That is a fact about the order, and it was thrown away between the lane and the leader. Only a call that hangs, or is always refused, is silent.

**Rule.** An order with no verdict keeps its place, also among the failing and the slow. One that the endpoints agree cannot be checked steps aside at once, as one with a false check does.

| What ends a silent order's hold | Verdict |
|---|---|
| A higher priority, its deadline, a cancellation | They did so already. |
| Urgent orders and stops pass it after 5 s | An outage would swap a tag of urgent orders. Not built. |
| It fails after a while | An outage would fail sound orders. Not built. |
| A stop steps aside after a minute | Chosen, since a stop may have no deadline. It is a stated bound and no diagnosis, so a longer outage can let others pass a fired stop. With an hour, a hung stop would hold an equally urgent liquidation that long. |

**Cost.** No gas and no calls, and the rehearsal's check and signature are saved. Behind an address with no code the wait falls from 6 s and two blocks to nothing.
Behind a call that hangs for ever, orders of the same or a lower priority wait until it expires, where they waited 6 s and two blocks.
Rehearsals, witnesses, four kinds of lapse and the discount went: `patience.go` fell from 134 lines to 54. `TestNoPatternOfOutagesReordersATag` tries 64 patterns.

**Tested.** An independent tester, a model, ran 4,130 tags on real processes, through outages of endpoints and signers, elections, rate limits and a lying endpoint. None was reordered or starved.
