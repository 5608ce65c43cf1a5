# Choosing among RPC endpoints

**Problem.** With one of two endpoints killed, paused or cut off, no order may wait a second, and none may be checked
against an old block. A timeout short enough for the first would fail honest large batches.

**Reads are hedged, not timed out.** A read is pinned to a block hash, so any endpoint's answer is the same answer. It goes to
the next endpoint after three round trips plus twice the usual time for its size. The endpoint that loses is avoided until it
passes a poll. Hedges have a budget of one in ten, but leaving an endpoint already known to be bad is free. Otherwise a pause with
hundreds of reads in flight would strand all but the first twenty.

`BenchmarkFailover` breaks the endpoint in use under 1,000 reads/s on the simulator. One run, on a shared 32-core machine:

| Fault | Slowest of 2,500 reads | Unanswered |
|---|---|---|
| down | 2.2 ms | 0 |
| paused | 30.2 ms | 0 |
| 2 s slower | 28.6 ms | 0 |
| rate-limited | 1.6 ms | 0 |
| 1,000 blocks behind | 6.6 ms | 0 |
| partial batches | 5.6 ms | 0 |

The choices below were reasoned, not measured.

**Sends are not hedged here.** geth keeps only 64 transactions behind a gap, so a signer's sends stay on one endpoint, and the
lane decides when to repeat. A send that hangs only triggers a poll. If it demoted the endpoint, 2% of hanging sends would keep
every endpoint demoted and every signer moving. HTTP/2 is not used, because a repeat must not share the hung connection.

**A head's age needs the wall clock.** The monotonic clock alone calls any head fresh that a process has just seen, which is
wrong at start, after a pause and on an endpoint that advances an hour behind. So a block's timestamp can make it older, never
younger. A clock that is ahead cannot be told from a late endpoint. It stops that executor's checks, which costs time, where the
other reading would risk a wrong answer.

**A higher block is forgotten only on evidence.** Forgetting it after a timeout would make a lagging endpoint current whenever
the good one stayed down. A lower block with a later timestamp, or a lead of over 10,000 blocks, cannot come from lag on a chain
whose head is recent.

**Contracts choose their revert text.** A revert that says "rate limit" or "batch too large" would throttle the endpoint if limits
were matched first, so reverts are. For the same reason a reply that is too large splits its own batch but teaches no limit.

go-ethereum 1.17.10 and anvil both accept a block hash with `requireCanonical` in `eth_estimateGas`, and neither answers for an
orphan. For a client that refuses the hash, estimates go by number and count only if a pinned read succeeds after them.

## The rules in detail, at version 8

| If an endpoint | Kestrel |
|---|---|
| Fails, hangs or loses transactions | Asks the next one. |
| Takes over three quarters of `max_check_age` | Leaves it out of checks. The check before a resend or a fee bump waits up to 5 s for it, if no second endpoint is quicker. A bump then needs a prompt check too. |
| Is often slow, or has just refused calls | Prefers another for sends and to lead checks. |
| Is behind | Reads from it only the blocks that it has. |
| Alone shows a block, and then drops it or goes down | Forgets that block after about 10 s. Orders may wait until then. |
| Fails a query with a known answer, contradicts itself, or is contradicted by two others | Ignores it until 5 s after it mends. |
| Contradicts another, and nothing shows which is wrong | Uses neither answer. Compare them with a block explorer, and remove one or add a third. |
