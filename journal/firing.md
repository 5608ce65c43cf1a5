# Firing a large book

**Problem.** One move that crossed 500,000 stops took 13.4 s to fire them. The target is 3 s, with no election.

A stop has rested for long when it fires, so nearly every word of it is a wait for memory. Stops are therefore visited in runs, the trigger index holds
its thresholds itself, and the leader queues the stops on a second thread while its ledger fires more. Two entries are under way at once.

```sh
go test ./internal/store -run '^$' -bench Firing -benchtime 500000x    # the leader's lock alone
go test ./test -run '^$' -bench Firing -benchtime 1x                   # real processes
```
