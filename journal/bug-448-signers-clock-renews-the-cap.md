# Bug 448: a signer whose clock leapt a day forgot the treasury's payments

**Found by** an independent tester, a model, by reading. I showed it in the signer's own test, and not on real processes.

**How it showed.** A signer had paid the whole cap. With its clock two days on, it signed another transfer, though the stores had just told it of the earlier ones.
The leader keeps the cap too, so money moves only if that asks for too much as well.

**Cause.** The signer judged a payment's age by its own clock alone.

**Fix.** A payment counts until it is a day old for both the signer and its lane's leader. Taking the stores' time in place of its own would let a compromised store renew the cap at will, and was not built.

**Test.** `TestASignersClockAloneDoesNotRenewTheCap` failed first.

**Why no judge saw it.** The simulation's signers read the true time.

**Cost.** The cap comes free up to 10 s later, when the leader next sends its book. Each top-up copies the book once.
