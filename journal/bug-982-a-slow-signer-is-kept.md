# Bug 982: a signer with a slow key store was never passed over

**Fixed.** An independent tester, a model, found it on real processes.

**How it showed.** Endpoints were 170 ms away, and one signer's KMS calls slowed to 360 ms. Each signature reached the stores too late. After 80 s none of 151 orders was signed, and the sound signer had not been asked.

**Cause.** Only a hedge or a refusal marked a signer as slow. One that says its store is at work gets no hedge, since [that only doubled the demand](remote-keys.md). A write that ended too late marked nobody.

**Fix.** A write that ends too late marks the signer that was at work on it, so the executor prefers another for 10 s. If all are marked they take turns.
Marking whichever signer the lane had last asked was not built. A lane has several writes out, so that could be the sound one.

**Cost.** Every 10 s the slow signer is tried again, which costs those writes one `max_check_age`. A slow check can mark a sound signer, which only changes who is asked.

**Tests.** `TestASignerWhoseWorkComesTooLateIsPassedOver` and `TestSignersThatAreTooSlowTakeTurns`. The simulation's signers never say that they are at work, which is why no seed showed it.
