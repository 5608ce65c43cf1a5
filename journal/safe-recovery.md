# A recovery whose defaults are safe

## Problem

The recovery was sound if everyone followed twelve steps, and said nothing if they did not. An outside check of 61c641e found:

| What was done | Result |
|---|---|
| The TypeScript client replayed 1,200 keys | It retried the first 1,000 on `recovering` until its deadline, and called the rest not saved. After `dismiss --unmatched`, 200 traded twice. |
| Nobody replayed. The operator ran `dismiss --unmatched`, `resume` and `release --all`. | No question was asked, and the tool said "No key can run twice now". 3 orders doubled, and 3 cancelled stops ran. |
| 60 equal slices of a TWAP | Eight keys were suggested in text order, none of them due. `adopt --file` needed hashes, which clients are told not to keep. |

## The client's part

The Go client already took `recovering` as final. But both clients finished one part of a batch before they sent the next, so any lasting refusal, such as a 429
for one order, starved the rest in the same way. Both now send every part before they repeat any.

`replay` blocks until the recovery has ended. A call that returned once it had been heard would be shorter, but a lost order is only saved by a submission after
the resumption. That would be a second call, and forgetting it would lose accepted orders without a word.

The order within a replay matters twice. Cancellations go first, because a submission frees a held order. Cancelled orders are submitted last. Suppose a stop was cancelled and
another key then made the same call. If the stop were heard first, it would be the unique match for a moment, and adopting it would let the other key trade again.
For the same reason a match is no longer unique while one of its keys is unreplayed. That was a fourth default path to a double trade, which the check had not tried.

## Which steps need a flag

| Option | Verdict |
|---|---|
| A prompt in the command | The API and scripts would go round it. Not built. |
| `--force` | It ends up in the runbook, and is then the default. Not built. |
| **The exact number at risk, checked by the API** | Chosen. A number that is too high is refused too, so it cannot be written down in advance. |

The executor counts with a read and then takes the step. A `DryRun` field on the step itself would have been shorter, but a leader of the older build would ignore the
field, and take the step. The store keeps only the address of an outside transaction, so "the policy allows it" is judged by address. That errs towards asking.

`resume` asks nothing. With no outside transaction left nothing can double, and unreplayed orders stay held.

## Equal calls

Among keys that differ only in their times, what matters is how many ran. Each transaction, as mined, takes the key that had been due longest and had not expired.
That needs the block's timestamp, which the follower now passes on. Without it, a TWAP whose early slices had expired would have its transactions given to those,
and the slices that really ran would run again.

Where a cancelled and an open slice were both due, the open one is taken. If that is wrong the exchange is one trade short, where the other choice would make it one too many.
Keys that differ in a trigger, a precondition or an `oco` set are left to the operator, who can now name keys without hashes.

## A million resting orders

Holding them all was one entry, and a leader hands over after 625 ms. Longest entry or read, with 164 bytes of data an order:

| Step | 61c641e, as [recorded then](recovery.md#figures) | Now, from `BenchmarkRecoveryOfAMillion` |
|---|---|---|
| Begin | 1,600 ms | 20 ms |
| Resume | 600 ms | 6 ms |
| Release all | 1,800 ms | 8 ms |
| A page of suggestions | 250 to 450 ms | 174 ms |

That is one run on a machine with a load of 55 on 32 cores, so it is rough. The page now uses a CRC-32 to skip the digests, and still visits every open order.

A sweep goes through the orders by ID, 4,096 to an entry. The first plan was to hold an order early whenever something touched it. But a replay then marks it as wanted, and
the sweep could not tell that from a mark left by an earlier recovery, which it must clear. So a submission of an order that is not held yet gets 429, and the clients retry.
A cancellation is never refused: it holds the order as it marks it.

A fence's no-ops have left the count of failed orders. Leaving them out of the events too was tried, and undone: the simulation's checker rightly expects an event for every change.

## The two seeds that were open

Both were faults of the product.

**809574.** The stores were rolled back, and no recovery began. The signer had seen commit 38. Five notices of commits 23 to 28, from a leader that had been cut off earlier, arrived
after that, and replaced it. The executor then lost power, and nobody remembered the lost history. The lost transaction was still noticed, and its order was held, so nothing ran twice.
A witness no longer goes back to an earlier commit, and with only that change the seed passes at 61c641e. The guess had been that several restores in a row had left an order held.

**839365.** A pool held a lost no-op with a cap of 50 gwei and a tip under the miners' floor. The new no-op doubled its tip from 0.025 gwei, and its cap only followed the tip. After ten attempts
and 50 s it offered 28 gwei. The guess had been a lost no-op at the no-op ceiling; it was at the calls'. A no-op's price now rises towards a deadline, and doubles its cap.
`TestAFenceOutbidsAHighCapOnACheapChain` takes the nonce after 41 s at 61c641e, and after 22 s now.
