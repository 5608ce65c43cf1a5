# Bug 279: nothing was signed after a connection to the KMS died silently

**Found** by an independent tester, a model. Its mock KMS offered HTTP/2, behind a proxy that stopped passing its open flows. Nothing was signed for 180 s, though each new connection would have worked.

**Cause.** A call that runs out of time resets only its own stream, and the next uses the same connection.

**Fix.** The KMS is called over HTTP/1.1, as endpoints, sources and webhooks are.

**Test.** `TestAKMSIsDialledAgainOnceAConnectionIsDead` failed before. The tester's case and its control pass on real processes.

**Why no judge saw it.** The emulator spoke plain HTTP/1.1.

**Cost.** A connection for each call in flight, up to 256.
