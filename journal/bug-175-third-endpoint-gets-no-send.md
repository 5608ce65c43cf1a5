# Bug 175: a sound third endpoint never got a send that two others lost

**Found** on real processes by an independent tester, a model. Version 5 has it too. **Mended.**

**How it showed.** The two quickest of three endpoints refused or dropped every send, and answered all else. None of eight orders was mined in 65 s.

**Cause.** A repeat went to the best endpoint other than the last, so it went back and forth between two. An endpoint is blamed only once another gets the nonce mined, which never happened.

**Mend.** Once two have had a nonce, it goes round the list of those that are well. The longest gap was then 1.6 s with refusals, and 1.3 s with drops. With two endpoints nothing changes.
