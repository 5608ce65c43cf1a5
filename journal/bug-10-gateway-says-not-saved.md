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

## A gateway's own retry

A gateway that retries a `POST` by itself hid its first try behind Kestrel's refusal of the second. That is likely: the fault that loses the first answer also leaves the next executor without a leader.

**Fix.** A refusal that passes (408, 429, 503) counts only over a connection that is shown to be direct. The executor names its peer in `Kestrel-Peer`, and the Go client compares that with its socket. `fetch` shows no socket, so the TypeScript client never counts one.

| Option | Verdict |
|---|---|
| Never believe a 429 or a 503 | Takes "nothing was saved" from every client, and from the soak's judge. Chosen for TypeScript. |
| Look for `Via` or `X-Forwarded-For` | A gateway need not send them. |
| Compare addresses | Chosen for Go. Nothing that ends the connection can pass for the client. |

**Tests.** `TestAGatewaysOwnRetryHidesNoSavedOrder` failed first. In `retries.test.ts`, a 503 and then a refusal had been expected to give `NotSavedError`.

**On real processes.** A gateway dropped one executor's answer and asked another that was cut off from the stores. `kestrel submit` said `refused` of a confirmed order before the fix, and `unknown` after. Without the gateway it still says `refused`.

**Cost.** Behind any proxy or NAT, and always in TypeScript, a write that has met a 408, 429 or 503 and is not saved in the end is unknown.

## The rule of version 6

Version 5 still believed a lasting refusal, though the gateway's first try may have met a token that has since been revoked, another policy, or a newer executor.
This page said that no fix was possible, since a program would send a mistaken order for ever. That ran two questions together: whether anything was saved, and whether asking again can help.

**Rule.** "Not saved" needs proof about every try: it never connected, or Kestrel refused it on the client's own socket. Whether to ask again is a separate mark, `ErrRefused` or `error.refused`.

| Option | Verdict |
|---|---|
| Never say "not saved" once a try has left | Simplest, but it calls a proven refusal unknown. Every program of version 5 would resend a mistyped order for ever, with no gateway in sight. Not built. |
| Still believe a 400, which seems to depend on the bytes alone | Wrong during an upgrade: a new executor saves what an old one calls `unknown_field`. |
| The executor names its own address, and the client compares that with the URL | Needs no socket, but a transparent sidecar, which is the kind that retries, passes it. |
| Cancel the key after a doubtful refusal | It makes "not saved" true, but bars the key that the mended order needs. |
| Every refusal names its peer | Chosen. I had believed that `fetch` shows no socket. Node does, on its diagnostics channel, so a direct 503 now counts in TypeScript too. |

**Tests.** `TestAGatewaysOwnRetryHidesNoSavedOrder` now has 400, 401, 403 and 422, alone and in a batch. Its 401 was the open test. `retries.test.ts` has the same.

**Cost.** One header on each refusal. Behind a proxy a program must look at the new mark. The split by status went, and so did both clients' recognition of a refusal by its form.

## The test

An independent tester, a model, put both clients and `kestrel submit` behind eight gateways that pass an order on and then retry, refuse, redirect or cut. All said that the outcome was unknown.
Without a gateway, while stores hung and died, 343 of 3,402 orders were called not saved, and none of those was. TLS, HTTP/2 and browsers were not tried.
The clients' changed tests were read. They expect "not saved" only of a refusal that names the client's own socket.
