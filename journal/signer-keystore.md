# Keys on disk, and how fast a signer starts

## The problem

Keys are kept as standard Ethereum keystore files, so that any wallet can recover the funds. Standard scrypt is slow on purpose,
and takes 256 MiB for each key being opened. A signer with 4 such keys began to serve about 1.4 s after the other nodes, on a
shared 32-core machine. Fault tests restart signers all the time, and the largest benchmark has 160 keys.

## Chosen

- `init` and `key add` use the standard strength. At most four keys are opened at a time, which bounds the start at 1 GiB.
- `dev` uses N = 16. Its passphrase has 128 random bits, which no derivation needs to stretch. A `dev` signer with 16 keys was ready
  45 ms after its start, and an executor 48 ms.
- A key's file is named after its address, and a signer opens only the configured ones. Opening every file in the directory would
  let a retired key slow the start, and a stray file stop it.
- `key add` first opens an existing key. A key saved under a mistaken passphrase would otherwise show only at the next restart,
  as a signer that does not start.
