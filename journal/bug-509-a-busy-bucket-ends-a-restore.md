# Bug 509: two seconds of 503 on a listing ended a restore

**Found** by an independent tester, a model, with a local mock of S3.

**Cause.** A bucket had two clients. Objects were read through one with 60 tries. Listings went through the writer's, which has three, since the writer tries again itself. So patience belonged to a method, where it should belong to the caller.

**Fix.** A restore or a verification opens its target with `OpenToRead`, whose one client has 60 tries for every call.

I expected that to be all. But the library's tries leave out two things, and each still ended a restore at its first failure:

- A page of a listing whose reply is cut.
- Its own question of the bucket's region, asked when none is configured, if the refusal lacks S3's XML, as a gateway's does.

So a reading repeats a call that has failed in such a way, for 30 s. A refusal such as 403 is not repeated. A listing starts again from its beginning. Going on from its last name was written, and dropped for its length.

| Other calls | When the bucket is busy |
|---|---|
| The writer's put, list and size, and upkeep's put, list, size and delete | By reading, each returns its error to a loop that reports it and tries again. Unchanged. |
| The listing of `backup init` | Fails after three tries, having written nothing. Unchanged, so that a mistyped endpoint is named at once. |

**Tests.** Three of the four cases of `TestAReadingOutlastsABusyBucket` failed first. On real processes the tester's restore now outlasts five refusals.

**Cost.** A restore from an endpoint that is not there takes 30 s or more to say so.
