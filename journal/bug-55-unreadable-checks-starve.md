# Bug 55: orders whose checks cannot be read starved all later ones

**Found** by an independent tester, a model.

**How it showed.** 1,500 orders named an address without code in a precondition. A sound order was unsigned after 90 s, on an empty chain.

**Cause.** Each was tried every 1.3 s and kept its age, so together they took all of the lanes' time.

**Fix.** From its seventh check without a verdict, an order sleeps in proportion to how many such orders there are and to how long a batch takes, for a minute at most (`schedule/naps.go`).
An outage gives the same verdicts, so when one of them goes through, all are woken. Sending them to the back of the line was not built: it would cost every order its age in an outage.

**Test.** `TestOrdersThatCannotBeCheckedDoNotStarveLaterOnes` fails without the fix. It also requires that the wait ends with its cause.

**On real processes** the sound order was signed after 6.6 s, and in the control after 113 ms. The first six tries of each order are not rationed, so a new flood still delays later orders for that long, once.

**Cost.** Among thousands of unreadable orders, one whose own cause ends may sleep for up to a minute more.
