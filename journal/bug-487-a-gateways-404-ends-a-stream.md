# Bug 487: a gateway's 404 ended an event stream

**Found by** an independent tester, a model, who read the clients. Reproduced against scripted servers. **Fixed.**

**How it showed.** A stream broke, and a gateway answered its next request with 404, as one does while it has no route. Both clients ended the stream with that error, though another try would have worked. No event was lost to a caller who had saved its cursor.

**Cause.** They took every 4xx but 408 and 429 as lasting.

**Fix.** Once a stream has opened, a 404 is tried again like a broken connection. Kestrel itself never answers 404 there.

I did not retry every refusal that lacks `Kestrel-Problem`. A wrong URL would then hang in silence. So would a revoked token or a cursor that has gone, behind a gateway that strips the header.

**Tests.** `TestAGatewaysNotFoundEndsOnlyAStreamThatNeverOpened` and the TypeScript test "a gateway's 404 ends only a stream that never opened" failed before.

**Cost.** If a route is removed for good, an open stream tries for ever, as it does when its executors are gone.

**Why no judge saw it.** The tests of streams had only Kestrel's own refusals.
