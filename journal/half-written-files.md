# Telling a half-written file from an edit

## Problem

A node reloaded a file once two reads 400 ms apart agreed. In an outside check of 61c641e, a rewrite that stalled for 2 s was put in force. Cut before an allow table, it failed
119 accepted orders. Cut before the table's `selectors`, it let 190 forbidden calls be mined, since no line meant any data.

## Options

Most cuts of a TOML file are valid TOML, so no parser can tell.

| Option | Verdict |
|---|---|
| Wait longer | Any wait is shorter than some stall, and every revocation would pay it. Used only for the case below. |
| A last line that ends the file, or a checksum | Existing files lack it, and `key add` and `cat >>` append after it. Not built. |
| Reload only on a signal or a rename | Every editor that writes in place would stop working. Not built. |
| inotify's close-after-write | It needs no privilege. But it knows nothing of a writer that came before the watch, as at a node's start, and a user gets 128 instances by default. Not built. |
| **A read lease** | Chosen. Linux grants one only while nobody has the file open for writing. It is one call with no state, so it covers the tokens, URLs and keys too. |

The lease needs the file's owner or `CAP_LEASE`, which the units now give. NFS and SMB refuse leases for reasons of their own, so there it is skipped.

A writer that has closed the file, or died, leaves only the text to go by. A cut in the middle of a known line is refused for good. Lines that are missing at the end are also what
deleting the last table looks like, and refusing that would block the revocation of a contract. So it waits 10 s. The first rule for that was "shorter, and with another last line",
which also delayed removing one selector from the last table. It now counts lines.

What gets through is a copy that dies exactly between two lines. Two other rules make that harmless for the allow list: a lost `selectors` line opens nothing, and a lost table holds its orders.
`"*"` is only needed in a reload. A node that starts has nothing to compare with, and released files must go on working.

`TestAFileThatIsCutAnywhereIsNotReloaded` cuts a file at every byte, with and without an earlier edit.
