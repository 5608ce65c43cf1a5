# A manual that can be read

## The problem

Every fix had added its rule to the manual, and every effort to keep it short had packed the sentences tighter. At f12fa6ed, `wc -w` counted 71,000 words in the README and 25 pages.
There was no tutorial. An operator in an outage needed four pages: one for the restart gate, one for `force-recover`, one for the restore and one for the recovery.

## What was done

A fact stayed if a reader could act on it: a promise, a limit, its reason, a format or a step. The thresholds inside a mechanism went, such as when an endpoint counts as late.
Those are constants beside their code, and the pages at f12fa6ed still describe them.

| Change | Words before | After |
|---|---|---|
| Guides and design pages rewritten, with a tutorial and the generated reference added | 55,500 | 25,700 |
| The references of the simulator and the benchmarks moved beside their code. That saves a user's reading, and no words. | 8,200 | 500 in the manual |
| The README, whose known issues became a page | 2,300 | 660 |
| What an operator reads in an outage | Parts of four pages | One page of 620 |

The pages kept their names, so most links from alerts, the changelog and this journal still hold. A new test follows those links, and found one that had been dead already.

## Generating the reference

The table of warnings was a copy of `warning.Meanings`, kept by hand. An order's fields were described twice, and the two had drifted: the OpenAPI file said that `after` waits
until its prerequisite is included, where a plain order waits until it is final. Now `docs/generate` writes the warnings, the fields and the settings from the source, and a test fails if one is stale or has no description.

A setting's description could have been its `comment` tag, which needs no parsing. But the TOML encoder writes those tags into every `cluster.toml`, so Go comments hold them.
The defaults in those comments, and the table of presets, are still written by hand.

## Trying it

The tutorial's code blocks were extracted and run against anvil 1.7.1. The first run hung, because the page had guessed the name of a field in `cluster.json`.

Three of the recovery page's cases were run on a development cluster of three stores: `store open`, a restore under `kestrel drill --manual`, and `force-recover` as far as its halt.
The restore lost 180 keys and 19 cancellations, and the drill reported no violation. The page had misquoted what `kestrel recover` prints when all is well.
Both trials were made by the model that wrote the pages, so they show that the commands work, and not that a newcomer follows them.

## At version 8

The manual had grown back to 45,200 words by `wc -w`, of which 6,100 are generated, and the aim was 38,000. A model read every guide as a newcomer, under the rule that no reason, limit, format or upgrade step may go.

**That saved only about 600 words.** Little was said twice. The thresholds of sifts, halving, carriers, fences, the clock and the choice of endpoints moved to their own pages here, each under "The rules in detail, at version 8". Plain sentences in place of packed ones took back much of what that saved.
What is left is mostly limits and rare cases. So a shorter manual needs a product with fewer of those.

The reading also found gaps. No page said what a *stop* is. The API's page lacked the watches, and the contracts' page one contract. The upgrade's page did not say that the mends of bug 734 and of bug 376's last part wait for the raise.
