# Bug 726: an unknown answer stood for a whole round

An independent tester, a model, found it while checking the mend of [bug 725](bug-725-a-resolver-just-deployed.md). One of twelve watches that were added straight after their resolver's deployment had all 20 subjects `unresolved`.
The follower was another executor, and its block was from before the resolver. A subject with no run was asked about again only after a log, or in the slow round, five minutes later. Any revert that passes by itself did the same, as when an oracle is briefly stale.

| Option | Verdict |
|---|---|
| Save the preview's block in the definition, and take no answer from before it | Rejected. It changes the format, and mends only the first case. |
| Ask every few seconds | Rejected. Anyone may be able to make subjects that burn the resolver's gas. |
| **Ask again at the ages of 2, 8, 32 and 128 s** | Chosen. A subject that stays unresolved costs four more questions, from the quota that orders leave. |

The times count from when the answer became unknown, which the ledger keeps. So neither a new leader nor a revert whose words keep changing begins them again.
`TestAnUnresolvedSubjectIsAskedAboutAgainSoonAndThenSeldom` has the second case.
