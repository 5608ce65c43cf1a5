# Formats that can change

Format 2 could not be followed by another without a stop. A frame's kind had to be equal at both ends, every entry was written in the
newest format, and nothing would have noticed a fork. Six stored types were fixed tuples, so a new field made all old data unreadable.

## The handshake

| Option | For | Against |
|---|---|---|
| A hello frame | The usual way | A round trip on each connection, and a new argument for every dial |
| TLS's protocol negotiation (ALPN), with names like `kestrel/3/ID` | No round trip. The credentials carry it. | A mismatch is a bare alert, before the peer has shown its name |

ALPN was chosen. On a mismatch the server lets TLS finish with no protocol, and then sends the cause in one frame, so both ends log it with names.
A refused peer dials four times a second, so a cause is repeated once a minute.

## The version

It is in the ledger, and one entry raises it. Only that entry needs the new number in its first byte: an old build stops there, or at the
saved state, and so reads nothing later. Raising by itself once every voter could follow was rejected, since the last restart of an upgrade
would then be the point of no return, before the new build had carried any load alone.

The tag `nextversion` makes a build that claims version 4. That alone shows little, so once a copy was also given a new field in `Call`, `Probe`,
`Spec`, `Order`, `Fees`, `BlockRef`, `Lane`, `Chain`, `Attempt` and `Message`. It rolled in, out and in again under load, 429 orders ran once each,
and it replayed the released logs and reached the same checksums. That needed three things to be taken off the encoding: a probe's digest, the size
that bounds a chain's probes, and the size that says whether a revision needs room.

The stop from format 2 was run with the released binary: five stores under load, every process killed and started with the new build.
All 1,465 orders ran once, and the checksums agreed.

## The released logs

54 logs from 1,500 seeds of the released simulation, chosen so that each of 164 kinds of event shows in two where it can. With what each entry did
and the state that was saved, they take 1.1 MB and replay in under two seconds. They hold encodings, not hashes, so a failure shows the field.

## Checksums

| Option | Applying an order's whole life, median of five (range) | Verdict |
|---|---|---|
| None | 11.8 µs (10.7 to 16.8) | |
| A hash chain over named fields of what changed | 12.6 µs (11.8 to 17.0) | Chosen |
| A hash chain over the changed orders' encodings | 15.9 µs (12.1 to 18.5) | A build with one more field reaches another sum, so it cannot roll |
| A sum over the whole state | Not built | The upgrade would have to read every order ever saved, and it has the same trouble with fields |

These are `BenchmarkVoter` on a machine with a load of 60 to 100, so the ranges overlap. A profile is steadier: the checksum is 0.9 µs an order,
which is 0.3% of a core at 3,000 orders/s. The third row is a one-line change to `sumChanges`.

The odd store exits, and leaves a file that keeps it from starting. Keeping it as a voter that never leads would need a new state in the
consensus core, and it could still send its state as a snapshot.

Two things went wrong. The odd store could exit before the others had heard its sum, so nobody named it; it now sends a last report. And the
sum first took in the counts of orders, which a benchmark writes into stopped stores at different indexes. That stopped a sound store.
