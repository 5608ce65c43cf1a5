# Bug 517: small tags are refused at `max_queued`

**Open.** An independent tester, a model, found it at 713c57ee.

**How it shows.** The manual gives tags with few orders as much room again once `max_queued` are due. If those are themselves of small tags, a new tag is refused at once.

**Cause.** `HasRoom` counts the small tags' orders from the first, and not from the limit.

**Planned.** Count them from the limit, once stops that cannot run no longer fill that room.

**Test.** `TestOpenBug517SmallTagsHaveAsMuchRoomAgain` is expected to fail.
