# Bug 267: after a rollback, `kestrel recover` gives no time to replay from

**Open.** An independent tester, a model, rolled back every store's disk. The manual says to give clients the time that the command prints, and it printed none.

**Cause.** That time is when the newest kept order was accepted. Stores that have served their old state may have accepted newer ones since, so the ledger gives none.

**Test.** `TestOpenBug267ARollbackGivesATimeToReplayFrom`. No judge saw it, since the tests' clients replay everything.

**No fix has been tried.** The newest order before this leader's term is not safe, since earlier terms may have served the old state too. The last term that both histories share would give a safe time.
