# Bug 908: `/metrics` answered an outside caller whom a proxy named in `Forwarded` or `X-Real-IP`

**Found by** an independent tester, a model.

**Cause.** `PublicScrape` read only `X-Forwarded-For`.

**Fix.** It reads all three. A caller that is hidden or cannot be parsed counts as public. A proxy that names nobody still needs `behind_tls_proxy`, since nothing then tells its callers apart.

**Cost.** A scraper behind a proxy that names a public address in one of those headers now needs a token.

**Test.** `TestEachOfAProxysHeadersNamesItsCaller`.
