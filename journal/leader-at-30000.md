# The leader at 30,000 orders a second

**Problem.** `T10`'s p99 was 0.9 to 4.3 s at version 8, with the leader's lock held all the time.

At 22,000 orders/s an order took 34 µs under the lock. At 30,000, orders that waited for a late block were also handed out again and again, which took a fifth of it.
