# Bug 854: one call that emitted 10,001 logs stopped a watch for good

**Found by** an independent tester, a model, from public reports on providers. Every endpoint refused a search with over 10,000 results. Anyone can make that many in one block for 12,500,000 gas, and no later stop was armed.

**Cause.** A range was halved down to one block, and no further. The same page of code had five more ways to stop or to miss a subject, so they were mended as kinds.

| Kind | Bug | Now |
|---|---|---|
| One block is too large | 854 | It is asked for by its receipts and by a search in turn. |
| A failure does not look like a refusal | [869](bug-869-odd-replies-stop-a-watch.md) | Three in a row halve the range. |
| An endpoint refuses for good | [872](bug-872-pruned-endpoints-are-asked-for-ever.md) | It is asked ever less often. |
| A reply leaves logs out, and says nothing | [873](bug-873-logs-that-a-quorum-leaves-out.md) | A round count is doubted, and there is a third reading. |

`pace` holds those rules for one endpoint.

| Not chosen | Why |
|---|---|
| Halve by topic | One event can fill the block alone. |
| Each transaction's receipt | It takes a call for each, so behind a quota it may never fit its time. An endpoint without `eth_getBlockReceipts` cannot help with such a block. |
| Take any receipts as a success | An endpoint that serves no search at all would then be read block by block, at full speed. Receipts with under 50 logs leave its rest growing. |

**Cost.** Such a block takes up to 17 calls of each endpoint, in each reading.

**Tests.** `TestNoAnswerToALargeSearchStopsAWatchOrLosesASubject` gives each endpoint one of five ways to fail a large search, through floods and failovers. `TestABlocksReceiptsGiveTheLogsThatASearchDoes`.
