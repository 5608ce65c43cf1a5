# Bug 94: four ways in which the configuration was misread

**Found by** an independent tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `[[Webhook]]` dropped the earlier `[[webhook]]` | The library matches any case, and empties a list at each new spelling | Names are put in lower case before decoding. | `TestCapitalsInANameLoseNoTable` |
| `"1M"` was a minute | Units fold their case | It is refused. | `TestACapitalMIsNotTakenForMinutes` |
| A table that lost its `selectors` opened its 10 ether to any data | The guard went by the address | It goes by the table and its `max_value`. | `TestALostSelectorsLineOpensNoValueBesideAnOpenTable` |
| A revocation took 11 s if comments were deleted too | Fewer lines and another last one passed for a lost end | Not if the former last line is still there | `TestAFileThatHasGrownAtItsEndIsNotHeldBack` |

Each test failed first.

**On real processes.** The first webhook got 100 of 100 ends, the call with 1 ether kept its 422, and the revocation took 1.7 s. Their controls passed. The case with `"1M"` now stops at the cluster's start, which refuses the file.

**Cost.** A file with `"1M"`, or with one key in two spellings, no longer loads.
