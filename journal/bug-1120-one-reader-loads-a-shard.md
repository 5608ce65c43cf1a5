# Bug 1120: one token's reads held up everybody's listings, and loaded the leader

**Fixed. Found by** a model that read the journal. [138 reruns of a job](job-runs-once.md) had once held all of an executor's listings for minutes.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| One token could hold all 128 of an executor's listings. | It still may have 128, and 32 more are left for the others. | `TestOneTokenCannotTakeEveryListing` |
| A page of ended orders reads up to 2,000 from the disk. A store answered all that waited in one go, oldest first, and made no checkpoint meanwhile. | Tokens take turns, a page each, and checkpoints pass between any two. | `TestOneTokensListingsHoldUpNoOthers` |
| The counts of `GET /v1/suspensions` walk the whole book. A reader who kept asking had one walk follow another, under the leader's lock. | A rest of three times its length follows each walk, up to 2 s. | `TestAReaderCannotKeepTheLeaderCountingWhatIsStopped` |

**Cost.** A count that is asked for just after another waits for that rest. A book that one step covers has none.

Listings of ended orders still have no index, which every order would pay for. One token can still keep the store's one reader busy, and so about a core. Programs that share a token share its turn.
