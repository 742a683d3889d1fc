# A nested value passed for an empty one

**Found by** a tester of clients and connectors (a model), in three forms.

**How it showed.** With exit 0 and no word: `--link payer,device` made no link where `device` was a JSON array or `{"$oid": …}`. `--where 'status != declined'` kept `{"S": "declined"}`. The same option, and `--op`, left out nothing on a nested column of Parquet.

**Cause.** Such a value became an empty cell. That was harmless while an empty cell refused its row, but `--link` and `--where` gave it a meaning.

**Fix.** A row notes which cells are empty only because they could not be read. `NeededCells` stops the command if one of those is an end, a kind, a weight, a named mark or a condition's column. A tester of the fix added verdicts such as `is_match`. An empty list is still no value.
Reading a list as several links was not built, since that is a feature.

**Tests.** `UnreadValuesTest.aJsonValueThatIsNeeded…` and `aNestedColumnOfParquet…`, which failed before.

A nested `deleted_at` in Parquet stops the command too: `aNestedMarkOfDeletion…`.
