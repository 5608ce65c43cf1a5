# Bug 449: a PKCS#11 call that never returned kept its place for ever

**Found by** an independent tester, a model, by reading. I showed it with a module that wraps SoftHSM, and hangs in `C_Sign`.

**How it showed.** Such a call never ended. By the code, sixteen of them use up a token's places, so that signer signs nothing there until it is restarted, even once the token has mended.

**Cause.** A vendor's call cannot be interrupted, and its process was started again only after a crash.

**Fix.** That process is killed once a call has taken a minute. The next call starts another.

**Test.** `TestAModuleThatHangsIsStartedAgain` failed first. It was not run on a cluster.

**Why no judge saw it.** The tests' faulty module only crashed.

**Cost.** While one token hangs, the other tokens of its module lose their open calls once a minute, and log in again.
