# Bug 81: limits of security

**Partly fixed.** These were found earlier, as [backup.md](backup.md), [pools.md](pools.md), [remote-keys.md](remote-keys.md) and [fence-before-signature.md](fence-before-signature.md) tell.

**Fixed.**

- Behind a proxy that sets no `X-Forwarded-For`, every caller looked private, and `/metrics` was open to all. An executor with `behind_tls_proxy` now always asks for a token. The cost is that Prometheus needs one there.
- With no credentials, the S3 library sent its requests unsigned. That is now an error which names the variables. A bucket that anyone may write to can no longer be used without credentials.

`TestBehindAProxyMetricsNeedAToken` and `TestATargetWithoutCredentialsIsRefused` both failed first. Neither was run on real processes.

## A backup was not authenticated

The public key and the right to write were enough to forge one. Each object is now signed with the backup's certificate, in a zstd frame that older builds skip.

| Question | Answer |
|---|---|
| Which key signs? | The certificate's. A key that is derived from the secret one would be one more file for the backup's host, and could not be revoked. |
| What if the authority is lost with the stores? | `backup init` copies its certificate into the key file. |
| What stops a forger from leaving the signature out? | That line of the key file, which is the one thing out of a forger's reach. |

`TestARestoreRefusesABaseThatNoBackupWrote` has five forgers, and the first is the open test's. `TestOnlyAKeyFileThatInitHasSeenAsksForSignatures`.
On real processes, a backup that the release wrote passed with its own key file, was refused once `backup init` had run again, and passed with `--unauthenticated`. The release read a signed backup.

**Cost.** About 700 bytes and a SHA-256 for each object. After a backup's certificate is revoked, what it signed needs the flag.

**No fix exists for a key file that version 4 made.** Its backups must still restore, and they hold nothing that a forger with the public key could not write. `verify` and `restore` say so each time, until `backup init` is run again.
`TestOpenBug81AKeyFileOfVersion4RefusesABaseThatNoBackupWrote`.

### An authority that was replaced

An independent tester, a model, saw by reading that a key file trusted every authority that it had ever named. So whoever had a leaked `ca.key` could forge a backup for good, and the steps for replacing the authority left out the backup.
Only the last one that `backup init` has named now counts, beside the present `ca.crt`, and those steps end with that command. `TestAKeyFileStopsTrustingAnAuthorityThatWasReplaced` fails without that. The whole replacement was not run on real processes.
The cost is that what the old authority's certificate signed needs `--unauthenticated`.

## What Kestrel cannot mend by itself

| Limit | Why |
|---|---|
| Signatures that the journal refused lie on the stores' disks | A signature must be on disk before anyone can know that it has committed, and a leader can be deposed in between. So some disk will hold one that never counts. Encryption helps only with a key that is not on that disk and that a store gets unattended, which is what an encrypted volume is. |
| One executor can report false outcomes | A second executor could confirm each end for the stores. But the first also serves the API and posts webhooks, so it can tell its clients anything whatever the stores hold. Only clients that check the chain, or a store's signature, escape that, and released ones do neither. |
| A pool shares one certificate | Its members start from the same files, with no operator. Whatever in those files gets a member a certificate of its own gets a thief one too, and revoking it cuts off all. Only an identity from the platform tells them apart. Executors with a table each have their own. |

`TestOpenBug81AStoresDiskShowsNoEntry`, `TestOpenBug81OneExecutorsInventedReceiptConfirmsNothing` and `TestOpenBug81OneMemberOfAPoolCanBeRevoked` show these three. None of the remedies that they name was built.

## A PKCS#11 module's crash ended its signer

A fault in a vendor's library took the signer's other keys with it, and a request that crashed one signer would crash the next.

**Fix.** Each library runs in a child process, which is the same program, reached with `net/rpc` over two pipes. A crash fails the calls under way, and the next call after 2 s starts another child. The child ends with its parent, even while a call hangs.

**Test.** `TestAModulesCrashOnlyFailsItsCalls` wraps SoftHSM in a library whose `C_Sign` reads address zero. Before the fix it crashed the test's process.

**On real processes.** With that library crashing for 5 s under 50 orders a second, the only signer used to end. Now it stayed up, and all 600 orders confirmed once, as in the control.

**Cost.** One more process for each library, and a round trip over a pipe for each signature, which was not measured.

At first a new child forgot that a PIN had been refused, so each crash cost the token a try, as an independent tester, a model, saw by reading. The signer now keeps that. `TestAModulesNextProcessDoesNotTryARefusedPIN` failed first, against SoftHSM.

## What is left

| Part | Standing |
|---|---|
| A key file of version 4 takes a forged backup | **No fix is possible** while that version's backups must restore, as [above](#a-backup-was-not-authenticated). `backup init` ends it. |
| A store's disk is not encrypted | **Not tried.** A store starts unattended, so its key would lie on its host, as an encrypted volume's does. |
| It holds refused signatures | **No fix is possible:** a signature is on disk before anyone can know that it has committed. |
| A compromised executor can report false outcomes | **No fix is possible** for released clients, which believe whichever executor answers them. Having a second executor confirm each end for the stores was **not tried**. |
| A pool shares one certificate | **No fix is possible** from shared files alone. An identity from the platform was **not tried**. |

## From version 6

What is left takes a compromise, which lies outside the fault model. [Security](../docs/security.md#what-a-compromise-costs) states each part.

- `TestOpenBug81AKeyFileOfVersion4RefusesABaseThatNoBackupWrote` became `TestAKeyFileOfVersion4RestoresABaseWithoutASignature`, which asks for what is stated.
- `TestOpenBug81OneMemberOfAPoolCanBeRevoked` became `TestRevokingAPoolsCertificateCutsOffEveryMember`, which asks for what is stated.

The other open tests were removed, since each asked for what is not promised. Commit 36cc57e9 has them.

## Open again

Stating a fault in the manual does not fix it. So the expected failure for a store's disk, a pool's certificate and an old key file is back, and the bug is a known issue again. See [the judges without their excuses](judges-without-excuses.md#tests-that-came-back).
