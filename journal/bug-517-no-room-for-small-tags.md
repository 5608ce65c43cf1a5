# Bug 517: small tags are refused at `max_queued`

**Fixed.** An independent tester, a model, found it at 713c57ee.

**How it showed.** The manual gives tags with few orders as much room again once `max_queued` are due. If those were themselves of small tags, a new tag was refused at once.

**Cause.** `HasRoom` counted the small tags' orders from the first, and not from the limit.

**Fix.** A small tag also has room until twice `max_queued` are due. The first fix gave that to keys without a tag too, which doubled the limit for a client that uses none. `TestAFullQueueAnswers429` caught it.

**Test.** `TestSmallTagsHaveAsMuchRoomAgain` counts them, and finds exactly twice the limit.
