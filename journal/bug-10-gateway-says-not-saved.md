# Bug 10: behind a gateway, clients said "nothing was saved" of orders that ran

**Found by** an independent tester, a model.

**How it showed.** A gateway passed a request on, lost its backend, and answered `503 {"code":"ServiceUnavailable"}`. The Go client gave `ErrNotSaved` and `kestrel submit` said `refused`. Both orders were mined.

**Cause.** Any JSON with a `code` was taken for Kestrel's problem. The same mistake was wider than the case: both clients believed every 3xx and 4xx, a gateway's 408, 429, 499 and 409 too, and `replay` counted a gateway's 400 as heard.

**Fix.** Kestrel repeats a problem's code in the header `Kestrel-Problem`, and only that vouches for a refusal. Version 4 sends no header, so its exact form (content type, `type`, `status`, and a code that goes with that status) still
vouches for a final verdict. It does not for 408, 429 and 503, which a gateway gives when it loses a backend. Anything else is an unknown outcome, with an empty code.

| Option | Verdict |
|---|---|
| The form alone | `unavailable` is a common code, and any RFC 9457 gateway has the rest. |
| The header alone | During an upgrade every 400 would be "unknown, send it again". |
| Both, split by status | Chosen. The others were not built. |

**Tests.** `TestOnlyKestrelSaysThatNothingWasSaved`, and the table of refusals in the TypeScript `retries.test.ts`. Both failed first. That table had expected `NotSavedError` of a redirect.

**On real processes.** 0 of 2 orders were reported as not saved, and the control passed. Against a cluster of the last release, both new clients still reported a 422 as not saved.

**Cost.** A 429 or 503 from an executor of version 4, or through a gateway that strips the header, ends as unknown.

**Still open.** A gateway that retries a `POST` by itself can hide its first try behind Kestrel's refusal of the second. The client gets the same bytes as if there had been one try, and an executor that has no leader cannot know of the other.
So the only cure is never to believe a 429 or a 503, which would take "nothing was saved" from every client that has no such gateway. The manual forbids those retries. `TestOpenBug10AGatewaysOwnRetryHidesNoSavedOrder`.
