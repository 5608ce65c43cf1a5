# Cascades of uneven orders, on small balances

**Problem.** Cases C1 to C5 give every order 300,000 gas and a limit, and every key 100 coins. The scheduler was built against those. A script that used only `kestrel dev`
and the HTTP API then sent floods whose sizes vary, with and without `gas_limit`, from keys with little money. It found four faults in its first six runs.
Each figure below is one run on the model of Base, with 16 keys, on a busy machine. Beside the flood, other tags sent 20 orders a second and one urgent one, for 40 s.

## A lane that could not pay, with money in hand

With 0.02 coin a key, one lane stood as `unfunded` for 200 s with 119 signed orders, until the run was stopped. Its balance was 200 times what the first of them needed.
New slots had reserved all of it. The base fee then passed the first slot's cap, and a bump had to come from what was spare, which was nothing. Only mining frees a reserve.

| Change | What it mends by itself |
|---|---|
| The first slot may use the reserve for the no-op | The lane moves. This costs the no-op nothing, since it replaces that very call and gets its reserve back. |
| New slots leave a fifth of the balance free | The other slots can follow a rising tip. A pool wants a tenth more cap for each replacement. |
| A bump takes only its part of what is spare, beyond what it must offer | A test of the second change showed the first slot doubling its cap with all of that fifth. |

Letting the first slot use the whole balance was weighed. Pools refuse a replacement that takes a sender's transactions past its balance in all, so it would not have arrived.
The same run now lands all 10,000 in 20 s.

## One function, calls of two sizes

The flood was 2,000 calls of about 3,000,000 gas, and the others called the same function for 300,000.

| The scheduler expected of an order | Others' p99 | Urgent p99 |
|---|---|---|
| **With `gas_limit`:** what the function's last 16 mined calls had used | 15.1 s | 3.5 s |
| Its own limit, times the part of their limits that the function's calls use (kept) | 5.6 s | 2.0 s |
| **Without:** what its tag's last order was estimated at, or else the function's usual size | 17.2 s | 15.2 s |
| The same, but 2,000,000 until a flood's first signature, and urgent orders have a depth of their own (kept) | 7.1 s | 2.0 s |

Small calls fill the end of a block, so the last 16 receipts said 300,000 just when the next block's orders were chosen. Lanes then signed many blocks ahead, and nothing overtakes a signed
nonce. A lane now also adds up its slots' gas, where it kept a mean, and a batch is bounded by gas, where it had a count.

Without a limit nothing is known before the first estimate, and the whole flood was signed in the first 100 ms. I had written that the other priorities never
hold more than half of the depth, and urgent orders relied on it. They waited 13 s unsigned, beside an empty lane.

## What was right

Runs that gave the keys less than the cascade cost, or gave orders a `max_fee` under the market, ended with orders `expired`, each with that cause where it had been checked.
A flood with a limit of 5,000,000 for calls of 300,000 leaves its first block mostly empty, until a receipt shows the difference.
