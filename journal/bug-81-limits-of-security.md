# Bug 81: limits of security

**Partly fixed.** These were found earlier, as [backup.md](backup.md), [pools.md](pools.md), [remote-keys.md](remote-keys.md) and [fence-before-signature.md](fence-before-signature.md) tell.

**Fixed.**

- Behind a proxy that sets no `X-Forwarded-For`, every caller looked private, and `/metrics` was open to all. An executor with `behind_tls_proxy` now always asks for a token. The cost is that Prometheus needs one there.
- With no credentials, the S3 library sent its requests unsigned. That is now an error which names the variables. A bucket that anyone may write to can no longer be used without credentials.

`TestBehindAProxyMetricsNeedAToken` and `TestATargetWithoutCredentialsIsRefused` both failed first. Neither was run on real processes.

**Open, with no time for an attempt.**

| Limit | What a fix would take |
|---|---|
| A backup is not authenticated: the public key and the right to write are enough to forge one | A signing key that is kept with the decrypting one. `TestOpenBug81ARestoreRefusesABaseThatNoBackupWrote` shows it. |
| Signatures that the journal refused lie in the stores' logs | Encrypting them in the log, under a key that is not on that disk. |
| One executor can report false outcomes | A second executor that confirms each end. |
| A pool shares one certificate | A certificate for each member, issued as it joins. |
| A crash of a PKCS#11 module ends its signer | Running the module in a process of its own. Other signers take over today. |
