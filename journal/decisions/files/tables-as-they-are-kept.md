# Tables as they are kept

**The problem.** A fraud team's data is one wide table in a partitioned folder or a Delta table, and not a file of links. Five kinds of table were misread with exit 0: columns in folders' names were dropped, deleted Delta rows came back,
rejected pairs were joined, a list became one id, and binary ids got advice that changed nothing. Each kind of link also needed a file of its own.

## Columns from folders

| Option | Result |
|---|---|
| Put them before each row's cells | Every check would have worked unchanged, but `--src 1` would name another column than before. |
| Put them after the cells, as ordinary columns | Rows differ in length, and files without a header have no names. Worse, `date=2024-03-01/` beside a column `ts` would stop a table that is read rightly today. |
| Give them numbers below -1, outside the row's width (kept) | The guesses about a file see only its own columns. A folder's column gets a role only by its name, and only if the file has none for it. |

All folders above a file count, and not only those below the argument. Otherwise a folder and a pattern for its files would give different links, and a second run of `ingest` would count them again.

The same extra cells now hold prefixed ids. They used to be appended as ordinary cells, so a row that ended before its kind got `u:3` as its kind. I found that by reading, and `SeveralLinksTest` showed it.

## Delta

delta-kernel takes 75 MB, more than all of Windlass, and fails on JDK 25 unless its Hadoop is replaced. Listing the live files is a replay of `add` and `remove` over a checkpoint, which Hardwood can read: about 250 lines.
Whatever makes a table more than its files' rows stops the command, and so does any reader feature that is not known. Deletion vectors are on by default on Databricks, so they are the first thing to add.
The sample is written by deltalake 1.5.0. I also listed the 60 test tables of the delta-rs project, many of which Spark wrote. For 38 the files were those that deltalake lists. The others stopped: 5 use deletion vectors, 3 column mapping,
2 features that are not known, and the rest are empty or lack their data files. That trial showed that checkpoints with sidecars were refused, so they are read now.

A file that is named directly is judged by the log too, since `table/*.parquet` is what people type. Iceberg, Hudi and Paimon are only recognised.

## Rejected pairs

Refusing such rows, as deletions are refused, would have needed a threshold for scores, which is the user's to choose. So the file stops at the first row that says no, in any part of the file, and a file of matches alone is read.
My first idea was to stop at any column named `label` or `score`. But a payment's label says whether it was fraud, and `cvv_match` is about the card. So weak names count only where the ends are named as two records are.

## `--where`

It skips in silence by design, so the dangers are a condition that all rows meet or none. `a => 5`, `a = 1 and b = 2` and `a != ''` would each have been valid comparisons with odd texts, and are refused.
`is_match != false` would have let pandas' `False` through, so truth values ignore case. A shifted row is refused before it is filtered, since the cell that would be compared is not its own.

## `--link`

`LinkRules` parses the option and decides which links a record has, for files and for Kafka. How a value is found and judged stays apart, since files work on bytes and stop where Kafka must write a letter and go on.
Comparing every two columns for overlapping ids would have stopped `--link user,friend --link user,sponsor`. As with `--src` and `--dst`, naming columns says that they are one kind, unless a name is that of a thing.

## Binary ids

Older programs write text as untyped bytes, so the type does not tell. Deciding by each file's values could spell one id in two ways in two parts. The command stops, and `--hex` settles it for all parts.
