# Agreed time

## The problem

At 1bfdfe9 each log entry carried the leader's wall clock, and that alone decided `not_before` and expiry. Each store deleted events by
its own clock. With the leader's clock 2 h ahead for 5 s, 9 of 18 TWAP slices expired for good and 3 traded up to 2 h early. At 2 h
behind, 150 of 150 orders were mined after `expires_at`. Nothing was logged. The fault runs had missed it because they skewed by 5 s at
most, and the audit forgave the size of the skew.

`TestOneWrongClockChangesNoOrdersFate`, run against 1bfdfe9 without its waits for warnings, fails four ways: a sound order is refused as
expired, an expired one is accepted, and two that should wait an hour do not.

## Options

Only the last was built. The others fell to a counter-example.

| Option | Why not |
|---|---|
| Never let ledger time go back, and bound its steps | One jump forward lasts for good. A bound on steps cannot tell a wrong clock from a cluster that was off for a day. |
| Followers refuse an entry whose time is far from theirs | A wrong follower then stops replicating, so a clock fault becomes a loss of redundancy. Replay after a restart cannot repeat the test. |
| The chain's block time | One more party to believe, in whole seconds, and an order's expiry must pass while its chain is down. |
| Marzullo's intersection, as in TigerBeetle | It needs the intervals to overlap. Ours are a round trip wide, and healthy clocks are further apart than that, so each must be widened by the tolerance. The result is then about a second wide, and every `not_before` would be half a second late. |
| **What a majority has passed, and what a majority has yet to pass** | Chosen. |

Any majority holds a right clock. So the time that a majority has passed is never late, and the time that a majority has yet to pass is
never early. With every voter heard, both are the median clock, give or take a round trip. A clock that is 0.9 s off moves nothing, which
it would in an average or an intersection.

That alone would "agree" on the median of three clocks that are hours apart. So there is a second test: some majority must lie within a
second. The majority is of the configured voters, not of those heard, or two wrong clocks of five would win while two right ones were down.

## Details that mattered

- **Every store asks every other,** twice a second, also behind a closed gate. If only the leader asked, each election would begin with a
  round trip in which timed orders wait. Followers need the time too, to delete events. It is 80 small messages a second for five voters.
- **An answer is kept against the monotonic clock,** and the store's own wall clock is read at each use. A jump of the leader's clock is
  therefore outvoted in the very next entry, not at the next question.
- **A slow answer is intersected with the last.** Under load a note can wait behind megabytes of log. Taken alone, an answer that took over
  a second would end the agreement, just when a cascade is on.
- **The entry carries the bounds,** as a margin around its date. A zero margin is what formats 1 and 2 meant, so old entries replay as they did.
- **The default deadline** was a trap. It is "an hour from now", so an order accepted under a clock that is 2 h behind would expire as soon as
  the time was agreed again. It is now left unset during a dispute, and set by a timer that fires at the first agreed entry.
- **A trigger's rest** after a failed check is a duration kept as a date. A date more than `maxRest` ahead no longer counts.

## Wrong guesses

- I first dated records during a dispute by the median of the disputing clocks, which can be hours off. It decides nothing, but it shows in
  `accepted_at` and in events. The last agreement, carried on the monotonic clock, is a better guess.
- The simulation's old "clock jump" left any number of clocks 2 s wrong for good, and demanded that every order end. Timed orders now wait in
  that state, as designed. The jump stays, and healing mends a bare majority of the stores. In return the checker holds expiry and
  `not_before` against the true time, allowing only as much as a store's clock really jumped in that run, and nothing for clocks wrong by hours.

## Cost

One reading takes 213 ns with five voters (`go test ./internal/store/clock -bench .`, on a busy machine). The leader takes a few for each message.
