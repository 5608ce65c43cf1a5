# Bug 687: a suspension that could match nothing was accepted

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** `--function 'liqidate(address)'`, or a prefix of `liq-*`, was accepted. `status` then warned of a suspension, while the orders that were meant went on trading.

| Option | Verdict |
|---|---|
| Refuse what the allow list forbids | An entry with no functions permits every misspelling, and no entry knows a prefix. It would also refuse to hold orders whose entry is about to come back. |
| Accept, and show how many orders it covers | A script reads only the exit status. The count is shown too, by `suspend list`. |
| Always require a matching order | Market orders are unsigned for milliseconds, so an emergency's suspension would fail by chance. |
| **Require that the allow list names it, or that an unsigned order matches** | Chosen. `ahead` is for orders to come. |

A shard that does not answer within a second is taken to have such an order, since a suspension must work while one is down. A name that is in force passes, so `add` stays safe to repeat.

**Cost.** Only what the allow list does not name visits the unsigned orders, once. A slip that matches other orders is not caught.

**Test.** `TestASuspensionThatNothingBearsOutIsRefused`.
