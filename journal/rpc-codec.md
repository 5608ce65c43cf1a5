# Writing and reading JSON-RPC

**Problem.** 30,000 orders/s need about 90,000 calls/s, in batches of 5 to 800, and each block's receipts must be scanned
within a fraction of a block time. go-ethereum's `rpc` client builds every call by reflection and decodes every log.

All figures are from a 32-core AMD EPYC shared with other work (load average about 5), over loopback, against a server
that returns fixed bytes. `go test ./internal/chain -run '^$' -bench 'Read|Receipts'` repeats them.

| One request | go-ethereum's client | Appended by hand, read with fastjson |
|---|---|---|
| 5 `eth_call`s | 203 µs, 289 allocations | 141 µs, 106 |
| 100 | 926 µs, 3,269 | 281 µs, 206 |
| 800 | 5.07 ms, 25,014 | 0.86 ms, 961 |
| Receipts of 2,500 transactions (4 MB) | 75 ms, 100,264 | 4.9 ms, 263; parsing is 2.4 ms of it |

The call rows are single runs and the receipt row is the median of three. go-ethereum's call rows include making a client
object on a kept connection, so that its ids match the fixed reply. Small batches are mostly the cost of net/http.

**Tree or stream.** The plan was a streaming tokenizer, on the guess that building a tree of 4 MB would be slow. Both were
measured on the same receipts, decoding the same six fields (commit 540dd21, medians of three):

| Reader | Time |
|---|---|
| jsontext, one pass | 2.5 ms |
| jsontext, the extra pass needed when a reply's `id` follows its `result` | 1.9 ms more |
| fastjson, a reused tree | 1.9 ms |

The guess was wrong: most bytes are in long strings, which fastjson crosses with one search each. The tree also makes member
order irrelevant, so the decoders are a line a field. Its price is memory for each value, so a reply with over four million is
refused before parsing.

The first version of the scan took 4.2 ms. The difference was growing the slice of receipts, not JSON.

**One receipt at a time, after all.** That benchmark reused its tree. In an executor at 36,000 orders/s the collector emptied the pool between blocks, so the reply's buffer, the parser's copy of it and the tree
all grew again for each. Now `jsontext` finds where each receipt ends, one small tree serves them all, and the buffer is sized from `Content-Length`. That is the extra pass of the table above, and it still
won: receipts took 3.8 s of the executors' profiles against 7.4, and their cores fell from 7.8 to 5.4 (one run each, on separate machines).

## A head's list of hashes

Every executor polls every chain's head, and a node sends the hashes of all its transactions with it. In a profile of T10 at 7a70371, parsing those was a tenth of the 24 executors' CPU: 9.2 s of 98.
Nothing reads them, so the list is now cut out of the text first (`621d35f`). The gain was not timed by itself.
