# Bug 241: the provider's `rpc` never worked with a password, and its errors showed it

**Found by** an independent tester, a model.

**How it showed.** Each read threw an error that quoted the whole URL, with its password and key. So did a URL without a scheme.

**Cause.** `fetch` refuses a URL with credentials, and its error was passed on as text.

**Fix.** The credentials go in a Basic header. A bad URL is refused by the constructor, unquoted. Of a network error only the code is kept. The password and the URL's keys are cut from whatever an endpoint echoes.
The TypeScript client already refused credentials in an executor's URL, unquoted.

**Tests.** "no error holds the endpoint's password or key", which failed first. Every story of `wallet.test.ts` uses a password. The tester's case has no error now.

**Why no judge saw it.** Every test's endpoint was a bare loopback URL.

**Cost.** None.
