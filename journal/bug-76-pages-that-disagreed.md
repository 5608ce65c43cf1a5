# Bug 76: pages of the manual contradicted each other

**Found by** a model that listed the manual's promises, and had written none of the code. It named 21 places.

**Mended in the code.** The pages said that one wrong endpoint could do no harm and then listed the harm, and that no order got a no-op for waiting and then listed those that did. Bugs 24 to 26, 32 and 33 made the stronger sentence the true one.

**Mended in the pages, which were mistaken.**

| The page said | What is true |
|---|---|
| An `admin` token only sets modes and ceilings | It can also take a recovery's steps, which can double a trade. |
| A compromised executor cannot have a key run twice | Its false outcome can start a successor. |
| No recovery step doubles a trade without a flag | A wrong adoption does. |
| A 200 cancellation and an `oco` set hold without exception | A reorg of a final block can break both. |
| Ends never change | An adoption changes them. |
| A 202 cancellation means that the order is signed | Held and unknown keys get it too. |
| `max_queued` refuses every order | It refuses `low` orders and floods first. |
| A signed stop fails when its check does | Its trigger has rules of its own. |
| An unhealthy lane delays only what it has signed | Orders that are tied to it wait too. |
| A wrong clock affects no order | An executor whose clock is ahead may check nothing. |
| A narrower allow list holds at once | Only once every signer has it. |
| Webhooks come in order | A repeat may follow a later event. |
| `superseded` costs no gas | A signed order gets a no-op. |
| Ended orders are listed newest first | Only within each shard. |
| Losing every disk loses a second | Only with a backup that keeps up. |

The README now points to the conditions of the 60 s. The changelog's version 3 no longer repeats entries of version 4, and version 4 names the clients that it broke.

**Test.** None can show that two sentences agree. The test of the manual checks its links and the code that it names, and now also that the README's known issues are those that have a test.
