# Version 4, the window and typed halts

## Starting at 4, and refusing new fields at 3

A leader raises a shard that has no chain, no order and no term, in its first entry. Putting the version in the bootstrap was the other way.
It would have needed every path that makes a shard to know, and the simulation makes its own.

The danger in a rolling upgrade is not the ledger's own check but the path before it. A store of version 3 reads a spec with `priority`, drops
the field and saves the order. So an old leader would ignore the field, and a new leader's entry would be saved by old voters and refused by new ones.

| Where to refuse | Verdict |
|---|---|
| In the ledger alone | Forks the replicas, as above. It stays as a second guard. |
| In the leader | Does not cover an old leader behind a new executor |
| In the API, by a version that heartbeats carry | An order sent just after `kestrel upgrade` could be refused |
| In the API, which asks the leader when an order needs more than it knows | Chosen. It asks once for each leader, or for each such request while the version is 3. |

My first plan answered 422 without asking the store. But a restore can take a shard back to version 3 after the order has run at 4, and 422
says that nothing was saved. So the key is still looked up, with the new fields removed and the order marked as refused.

## The window

A fence is safe only if the lost history never signed more than a window past the chain. Only the executor checked that, and the ledger took 20,000
unmined nonces on one lane. Refusing in `admitOriginal` is two lines. The harder half is knowing, after a rollback, which window the *lost* history had.

| The lost history | Who knows its widest window |
|---|---|
| Lowered it | The state that is left |
| Raised it, or was upgraded to a version with a wider preset | The configuration |
| Raised it and lowered it again | Neither |

| For the third row | Verdict |
|---|---|
| An operator's flag, as before | It is a caveat: the default is unsafe |
| Always fence the largest window that any file may set | 10,000 no-ops a lane for a chain that needs 32 |
| Let a raise take effect only once it is backed up | A disk snapshot can be older than any backup |
| The witnesses remember the widest window, in the signed commit | Chosen. It is a few bytes a chain, and they already outlive a rollback. |

Each leader shows the greater of the ledger's and of what witnesses told it, so the value never falls. The price is that one mistyped window lengthens
every later fence. Letting it fall needs the index at which each window ended, and was not worth that. The flag remains for a loss of every witness.

## Halts

A halt's state was its English text, compared with freshly formatted text. With one letter changed on disk, the same log left one replica halted while the
other took a fork.

| Option | Verdict |
|---|---|
| The old rules over typed values, for both versions | No second copy, but the tangle stays: six fields, and a halt overwritten in place by whichever cause came last |
| Parse saved words back into causes, and keep one set of new rules | New rules cannot give version 3's entries their old effect, and the builds run side by side |
| New rules from version 4, the old ones frozen, and a conversion in the entry that raises | Chosen. The frozen file goes when version 3 does. Until then the package is about 350 lines larger, not 100 smaller. |

A lane or chain now records a proved cause, a doubt, and whether an operator has resumed from that doubt. One function derives what is shown. Writing it that way
showed a bug in the old rules: beginning a recovery overwrote a fork's halt, and "halted only for the recovery" was also how an accepted fork was recognised.

I first let a fork be shown before a proved halt. An existing test wanted the other order, and either is safe, so the test stayed as it was.

Besides the 92 committed logs of version 3, 677 more were recorded with 61c641e from seeds 5,000 to 5,699. All replay to the same orders, lanes, chains and disk.

## Claims

The 512 MiB bound on a recovery's claims counted only calldata and conditions. A claim of 457 bytes counted as 36. It now also counts its key and 512 bytes,
and a test holds the count against the heap.
