# The archive follows the state, a day at a time

**The problem.** A month's accounts took a listing of 60 million orders through the API, and nothing could be deleted from the stores while they held the only copy.
Each ended order had to stand in the files once, although ends are corrected, and a restore takes some back.

| Option | Verdict |
|---|---|
| Append each end from the stream of events, as a webhook gets it | Not built. Events last seven days, so the past and a long outage need a second way. A restore renumbers them, and a correction or a kill leaves two lines. |
| A queue of ends in the ledger, with a cursor | Not built. It costs every order a row, and has the same trouble with a restore. |
| Files by the day of acceptance | Not built. No order ever moves, but each old stop that ends rewrites an old file, and a month's fees are in every file. |
| **Compare each day with the state, and replace its file** | Chosen. One rule covers kills, failovers, corrections, deleted files and the past. |

A store takes a checkpoint, sums a hash of its ended rows by day, and sends the days whose sums the archive lacks. The backup's process renders them with the API's own function.
The price is that a pass reads every ended order, twice if a day has changed. It is held to a hundredth of the time, up to a rest of six hours. By extrapolation from a base's scan, a year of orders takes 40 minutes a read.

## Lines that the store does not send

A day's old file may have a key that the store's day lacks. The store is asked when that key ended.

- On a later day, by the same transaction, which a recovery has found: the line stays, and the index notes that ([bug 709](bug-709-a-recovery-moves-a-trade.md)).
- On another day: the line goes. Days are written oldest first, and a failure ends the pass, so the key leaves one file before it enters the next.
- Never, or it is open: a restore has lost that end. The line stays, since the trade was real, and the day is looked at in every pass until the key has ended again.

Dropping the line of an open key was the first idea. But a store that lags would then delete true lines.
A restore to another series, in which a key ended on an earlier day, leaves it in two files for the moment between their writes.

## What it does not do

It is not signed or encrypted, since its use is to be read by other tools. Two backup processes may both write it. Each checks a file's size just before it replaces that file, and the next pass mends what a race has spoilt.
