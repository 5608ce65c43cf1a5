# Bug 124: the adoption file could not have semicolons or tabs

**Found by** a model, by reading.

**How it showed.** Many spreadsheets save CSV so. A line with a hash was refused, with its cause. But the heading, and a key with an empty second column, were taken for keys with the separator in them.

**Fix.** The separator is the one before a hash or in the heading, or a tab if there is one, which no key has. A file with neither has commas, since a key may contain a semicolon.

**Tests.** New cases of `TestParseTakesWhatSpreadsheetsSave` and `TestParseTakesKeysWithoutHashes` failed first. It was not run on processes.
