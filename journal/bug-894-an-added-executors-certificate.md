# Bug 894: an added executor's certificate is not valid for its host

**Open.** An independent tester, a model, found it.

**How it shows.** An executor is added on a new host, as the manual said. Clients refuse its certificate and use the others, so it may first show when those are down.

**Cause.** `init` makes one self-signed `executor/api.crt`, for the first executors' hosts. `cert issue` makes only a node's own credential.

**Why it is not fixed.** Clients trust that very certificate, and it is no authority, so nothing can be added under it. If `cert issue` replaced it, each executor that got the new one would be refused by every client until that had it too.
A fix needs an authority for the API, which is a change to `init` and to each client's setup. The manual now says that such a host needs a certificate of its own.

**Test.** `TestOpenBug894AnAddedExecutorsCertificateIsValidForItsHost` is expected to fail.
