# A new user's trial of version 6

A model that had not seen Kestrel followed the README and the manual, in fresh clones of 80b9bc9d.

| Step | Result |
|---|---|
| The README's demo | Its audit passed, and it took 56 s. |
| The tutorial, to its end on anvil | Every step gave what the page says. |
| 2,000 guarded stops on anvil, with a store, a signer and an executor killed 2 s after the move | All confirmed, and the venue counted 2,000 fills. |
| Outside the checkout: the binaries, the packed TypeScript client, and the Go client from another module | Each client confirmed an order. |
| All eight examples | Passed |
| About 15 slips in commands and JSON | Each refusal named its cause. |
| The README's tests on two cores | All passed in about 34 minutes. `lab/chaos` took 18, `test` 11 and `lab/dst` 10. |
| The tests of open bugs, up to bug 214 | Each listed bug has a test that fails. |

**A trap.** With `-trimpath`, a fresh clone shares Go's cache of test results, so many packages did not run. They passed on two cores with `-count=1`.

**Mended.** The manual did not say how to use the Go client from another module. The tutorial left `KESTREL_DIR` set, and git did not ignore the packed client.
The known issues used terms that a newcomer has not met, and two rows held a whole list of cases each.

**Left.** An example whose cluster has stopped ends in viem's stack trace. `kestrel version` is refused without a hint of `--version`.
