# Bug 902: a download that broke off was taken for an empty file

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A day's file had the only copy of 200 shrunk orders. Its download was cut, and the replies that resumed it had no length and no body. The backup replaced the file with one new line.

**Cause.** The download's error wrapped the `io.EOF` of its last try, and the reader of lines looked for one with `errors.Is`.

**Fix.** The error wraps nothing, and only a bare `io.EOF` ends a file.

The same mistake was in two more places. A first reply with no length ended wherever its connection did, so a restore could call a sound object damaged. The download now asks for the size. And a failure to read the archive's index passed for a damaged index.

**Not built.** Refusing a file that has fewer shrunk lines than the index counts. After a restore it rightly has fewer.

**Cost.** One more request for each reply that has no length.

**Test.** `TestNoCutOfADownloadPassesForItsEnd` cuts a file at every byte.
