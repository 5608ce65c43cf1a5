# The store's layers, and the ledger's folder

**The problem.** `store` imported `backup`, which imported `store/ledger` and `store/replica`. The ledger had over 80 hand-written files, whose names did not say which belonged together.

**Backup** is now `store/backup`. There was no cycle of packages, only of folders: it reads the ledger's and the log's formats, and the store's process serves it.
Moving the ledger and the log out of `store` would have done too, but would have shown them as shared, which they are not.
The linter lists what each layer may import. It refused each of three wrong imports that were tried.

**Recovery and the old formats stay in the ledger's package.** Of recovery's 107 functions, 83 are methods of `Ledger`, and so are 47 of the old formats' 68.
Go keeps a type's methods in its package. These also change orders, lanes and chains in the middle of a command, and today's rules call them in turn.
Another package would need those writes exported, and then the dispatcher could change an order outside the log. That was not built.
The files have prefixes instead, which `doc.go` maps. Only the table of keys in memory stood alone, and became `ledger/keyindex`.

**Little could be deleted.** The guess was that fast growth had left dead and repeated code.

- `deadcode` found seven functions in the product that no command reaches. One is the public client's, and tests use the other six.
- A search for runs of four or more like lines gave 192 pairs. The longest 45 were mostly tables, struct fields and checks of errors. One was worth sharing: eight loops over a ticker became `threads.Ticks`.
  Two pairs are between format 2 and today's rules. They stay apart, so that a new rule cannot change an old log's effect.

**Libraries replaced nothing.** A review named four candidates.

| Written by hand | Why it stays |
|---|---|
| The quota's credit | It is fractional, goes into debt, and its rates move between kinds. `x/time/rate` spends whole tokens. Plain limits use it already. |
| Kept scans and balances | One has only an age and the other only a size, in a few lines each. An LRU would be a new dependency, and would drop other entries. |
| Short bytecode | The assembler would link an EVM into every node. Tests assemble the longer pieces. |
| The table of keys in memory | Go's map cannot be fetched ahead. See [the cost of an order](order-cost.md). The two were not measured again. |

**Reading got easier, and the code longer,** by 381 lines. Nine long conditions have named parts, and five files were split.
314 statements left the header of an `if` whose condition did not name what they set. No linter holds that yet.
