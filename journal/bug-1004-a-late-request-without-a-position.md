# Bug 1004: a pause or a suspension without a position acts if it arrives late

**Open. Found by** an independent tester, a model, as the rest of [bug 750](bug-750-a-suspension-comes-back.md). The manual had called it a limit.

**How it shows.** A script sends `POST /v1/suspensions/add` with no `position` to an executor that is paused, and repeats it at another. An operator lifts the suspension. The first executor wakes, and sets it again. Orders wait under the warning `suspended`, and some may expire. A pause with no `settings_version` [does the same](bug-44-late-resume.md#what-is-left). No client, command or page sends such a request.

**Is there no fix?** The late copy has the same bytes as a fresh request, so either both act or neither does. The release's manual promises that a fresh one works.

| Option | Why not |
|---|---|
| Refuse every request without a position | A runbook's emergency `curl` would stop working. |
| Refuse one for a while after a lift | That is when an operator who lifted too soon needs it, and a copy can be later than any such time. |
| Drop a request whose connection has closed | A proxy keeps it open, and an executor can be paused just after it has looked. |

A second reader, a model, found that this shows no impossibility. Refusing every such request closes the bug and breaks no guarantee, as changes of watches and a recovery's last steps show. It would break the released emergency call, so the bug stays by choice.

**Test.** `TestOpenBug1004ADelayedRequestWithNoPositionDoesNotUndoALift` is expected to fail.
