# The fence stands in front of the signature

## Problem

A holder pauses for 30 s, its lease moves, and it wakes and broadcasts with a nonce that has been
given to another order. Fencing tokens fix this only where the resource checks them, and a chain
checks nothing but the signature: signed bytes stay valid for ever. A lease check just before the
send does not help, since the pause can come after it.

## Options

These were weighed by argument and by model, not built.

1. **The executor gets the signature, journals it under its epoch, then broadcasts.** The usual
   outbox. It is safe only while every executor obeys the order of two steps. A holder whose write
   was refused still holds valid bytes for a nonce that now belongs to another call, and one bug in
   an error path sends them.
2. **Bind the nonce first, then sign, then journal.** Two commits an order, and a crash between them
   leaves a nonce with no bytes: a gap that needs a live signer to fill.
3. **Each signer keeps a watermark,** as validators' remote signers do. Signers then have state that
   must be replicated and can be rolled back, which is the store's problem a second time.
4. **The signer hands its signature to the journal, and the holder learns it from the journal.**

## Choice

The fourth. It takes three hops where the first takes four, and one commit. No message in `internal/wire` can carry
a signature from a signer to an executor, so the mistake in 1 cannot be written.

It also made hedging free. A signer's silence says nothing about the journal, and the ledger takes
each nonce once, so the holder simply asks another signer after 50 ms.

## Costs

- A refused write can still reach the Raft log, so a store's disk is secret material.
- The holder cannot tell a slow signer from a slow store. It hedges in both cases, and the leader
  drops the repeats by write number.

[model-check.md](model-check.md) and [simulation.md](simulation.md) show what breaks when the order of
commit and broadcast is reversed.
