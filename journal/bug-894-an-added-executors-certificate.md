# Bug 894: an added executor's certificate is not valid for its host

**Fixed.** An independent tester, a model, found it.

**How it shows.** An executor is added on a new host, as the manual said. Clients refuse its certificate and use the others, so it may first show when those are down.

**Cause.** `init` made one self-signed `executor/api.crt`, for the first executors' hosts. Clients trust that very certificate, so nothing could be added under it.

**Fix.** `init` makes an authority for the API, in `operator/api-ca.pem`, and `executor/api.crt` holds its certificate after the API's. Clients are given the same file as before, and so trust every later one. `cert issue` renews it for an executor whose host it lacks.

| Not chosen | Why |
|---|---|
| The nodes' authority | Its key is Ed25519, which browsers refuse. |
| Make the self-signed certificate an authority | Every executor holds its key, and could then pose as any host to a client. |
| Overwrite a certificate that the authority did not issue | It may be the operator's own. The command says what to do, and issues one once the file is gone. |

An independent tester, a model, found that curl, Node and Python accept every executor by the first file. Tools that import one certificate take the wrong one, so the manual names the right one.

**Cost.** One more secret in `operator/`. A cluster from before version 9 must give its clients a second file, once.

**Tests.** `TestClientsAcceptAnAddedExecutorByTheFileThatTheyHave` and `TestACertificateFromElsewhereIsReplacedOnlyOnceItIsRemoved`.
