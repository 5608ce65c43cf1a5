# Bug 452: a swept trigger misses a short move

**Open. Found by** a model that read the manual, which admitted it.

**How it shows.** Of 40,000 distinct triggers, one that is far from its threshold is true for five blocks of 200 ms, and then false again. In the follower's test, 18 of 20 such stops did not fire. It was not run on real processes.

**Cause.** Only shared and near triggers are read at every block. [The sweep](trigger-sweep.md) reads the others every few seconds, at the newest block.

| Option, none of them built | Verdict |
|---|---|
| Read the whole book at every block | By arithmetic, 800 calls a second for this book on Base. |
| Read past blocks too | A stop is checked on the newest block before it is signed, so it would rest again. |
| Refuse triggers beyond what each block can read | That ends books of over a thousand distinct triggers. |
| Sweep as often as the spare quota allows | Left to try. It narrows the gap, and does not close it. |

**Test.** `TestOpenBug452ASweptTriggerFiresOnAMoveOfFiveBlocks` is expected to fail. The sweep's other tests ask only for moves that last.

## Is there no fix?

A reviewer had argued that there is none. A second reader, a model, tried to break that. **It holds only where a quota binds.** The test's book takes 80 calls to read, so a sweep each second catches its moves. The sweep leaves spare quota unused.
