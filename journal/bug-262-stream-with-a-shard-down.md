# Bug 262: while one shard was down, no stream showed the other's fills

**Found by** an independent tester, a model.

**How it showed.** One of two shards lost its majority. Ten orders of the other confirmed, and 15 s later no stream had shown one.

**Cause.** A stream ends 3 s after it loses a shard, so that its client can try an executor that is not cut off. A new one then needed an answer from every shard.

**Fix.** A cursor already holds the silent shard's place, so the stream opens without its answer, after a second. It is refused only if no shard that it wants answers, or if it wants a silent one from now: that place is not known.

**Test.** `TestAShardThatIsDownHidesOnlyItsOwnEvents`, which failed first. In the tester's case both streams now show 10 of 10.

**Why no judge saw it.** The judges of streams demand every event by the end of a run, and not in time.

**Cost.** While a shard is down, streams reconnect every few seconds, which delays an event by about a second. A stream of one tag that starts then has no place in the silent shard, so its cursor is good only for that tag.

**A stream of all keys from now** must still be refused. Its cursor needs the silent shard's last event number, which only that shard knows. A guess would skip events, or give old ones as new.

## The command

The tester of this fix, a model, found that `kestrel events` still could not start, since it first asked for such a stream whatever it was given. It now asks only for the one that it shows.
`TestEventsAsksOnlyForTheStreamThatItShows` failed first, and both of the tester's streams show the order.
