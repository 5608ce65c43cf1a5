# Bug 177: a venue that ignores a transaction's second call

**Found by** an independent tester, a model. It is open.

**How it shows.** A carrier's members share one transaction, and so a venue's transient storage. At a venue that trades once in a transaction and returns from later calls without a revert, nine of ten guarded orders were `confirmed` with no trade. As plain orders all would trade.

**Why it is a bug and no limit.** Kestrel chose the company, and could have seen the difference before it signed.

**A likely mend.** A member without `gas_limit` is already simulated alone. Compare what it does there with what it does in company, by its logs, and let a function whose two runs differ ride alone.
Gas cannot tell, since company is meant to save gas. The guard's records have no count of logs, so this needs `eth_simulateV1` or a new field. Orders with a `gas_limit` need a sample for each function.
