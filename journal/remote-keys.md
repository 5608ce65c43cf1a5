# Keys in a KMS or an HSM

## Problem

An exchange will not put keys that move money in a file. But a key store signs one digest a call, takes up to 200 ms, and has a quota, while a batch has up to 256 transactions and its check is good for 500 ms.
Signing a batch whole or not at all would spend the quota on batches that then come too late, for ever. So a key may return a prefix, which the ledger already accepted.

## Loading a PKCS#11 library

| Option | Verdict |
|---|---|
| purego, with no C compiler | Every `kestreld` would then need the system's dynamic loader, with or without an HSM, and the bindings would be our own. Not built. |
| A second program, over a pipe | It would also keep a vendor's crash out of the signer. But it is one more thing to install and to supervise. Not built. |
| **miekg/pkcs11, where cgo is on** | Chosen. A build without a C compiler still works, and lacks only this. |

## Spending a quota

A backlog through 16 keys and two signers, against the emulator, whose bucket held a tenth of a second of its quota. Each cell is the seconds until all were sent, and the signatures used.
One run each, at a load of 20 to 60 on 32 cores, so small differences mean nothing. Each row adds to the one before.

| Change | 8,000 at 1,000/s, 100 ms | 2,000 at 200/s, 50 ms | 200 at 20/s, 20 ms | 8,000 at 1,000/s, 200 ms |
|---|---|---|---|---|
| The quota's own limit | 8.0 | 10.0 | 10.0 | 8.0 |
| Halve the calls at once at each refusal, add one at each success (607c316) | 16.1; 11,148 | 13.9; 2,541 | 31.4; 613 | 22.5; 11,922 |
| Tell the lane that the store is working, and go back for gaps (07fefef) | 13.9; 9,141 | 10.8; 2,121 | 21.0; 419 | 21.7; 8,757 |
| Halve only once a round | 10.0; 9,552 | 11.2; 2,225 | 21.9; 437 | 18.7; 9,425 |
| Start no call after half the check's life | 16.7; 16,360 | 12.6; 2,520 | 10.5; 212 | 16.5; 9,118 |
| **Gaps are exempt from that; cut to 0.7, and grow by an eighth a round** | 9.0; 8,644 | 10.6; 2,107 | 10.9; 217 | 15.9; 8,931 |

- A lane repeats a slow request on another signer. Signers share a store, so that only doubled the demand. The price of stopping it is that a signer's death costs such a batch `max_check_age`.
- With a tiny quota, the oldest batch got each signature just as its check ran out. The first guess was that gaps wasted them, and mending those left half the waste.
- Stopping early then ruined the first case. The number of calls doubled each round and overshot, and a refused call that is not repeated wastes every signature after it in its batch.
- The last case still reaches only half its quota, and that was not traced. A lane has one batch at a time, and the emulator's bucket takes 100 calls of a burst.

## Not believing the store

A store gives r and s, with s high half the time, and no recovery bit. Finding the bit is a recovery of the public key, so each signature is verified at no further cost. That also catches an alias
that is pointed at another key while a signer runs. SoftHSM signs one digest differently each time, which is harmless: the ledger takes one attempt for each position, and no other leaves the stores.
