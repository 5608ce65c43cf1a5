# Bug 725: a resolver that has just been deployed "has no code"

An independent tester, a model, found it and mended it. Its script deployed a resolver, waited for the receipt, and ran `kestrel watch add`. Three of about twenty runs were refused with 400, and six of twelve in a script that did only that. None of twelve is now.
The executor looked for code at its own head, which was a block behind the script's.

The preview now looks again at each new head for 2 s before it refuses. A misspelt address takes that much longer to be told so.
Asking the endpoints for `latest` would have mended this case without a wait, but not that of a user whose own node is ahead of them.

`TestAPreviewWaitsAMomentForTheBlockThatDeployedItsResolver` has both ends.
