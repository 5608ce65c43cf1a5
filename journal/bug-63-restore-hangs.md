# Bug 63: a restore on new hosts served nothing, and a stalled download hung

**Found by** independent testers, which were models.

**How it showed.** After a restore on stores with new names, executors logged the new configuration and answered 503 for ever. And `restore` printed nothing for minutes on a download that stopped half way, or gave up on one that was cut.

**Cause.** Executors and signers read the stores from the file once, and later learnt of them only from a leader. A download had no deadline and no second try.

**Fix.** While a shard has no leader, a node dials every store that its file has gained or moved, within a second. A download that is silent for 30 s, or is cut, goes on from its last byte, if the object is still the same one. It gives up after five tries in a row that get no further.

**Tests.** `TestStoresThatTheFileGainsAreDialledWhileThereIsNoLeader` and `TestADownloadThatStallsOrIsCutGoesOn`. Both failed first, the second by hanging.

**On real processes.** The case with new names and its control pass. The stalled download was run only against the test's own S3 server.

**Cost.** None that shows.
