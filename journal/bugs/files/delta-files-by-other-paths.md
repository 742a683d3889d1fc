# Deleted rows of a Delta table counted, by four other paths

**Found by** the tester of libraries (a model), from Delta's protocol and the sources of Spark and Trino.

**How it showed.** Twenty rings became one, with exit 0, if the table's files had no suffix, if a symbolic link led into the table, or if a removal spelled its file with `file:`. Naming all files, as `find` does, also read `_change_data`.

**Cause.** A file's identity was the text of its path.

**Fix.** `RealPaths` gives each file one path, for the log's actions and for what the user names. A file's table is sought above the path as it was given, and above the real one. Both are needed: a link may lead into a table, and a table's partition may be a link out of it.
A file is Parquet by its first bytes. Files in plain folders go through the same check, since they may be links into a table.

The same mistake hid the columns of a folder `COLUMN=VALUE` behind a link, such as `is_deleted=true`. They now count.

The tester also saw partition values taken without their types. `PartitionValues` now spells decimals, floats and bytes as the table's files do.

**Tests.** Seven methods of `FolderTest`, from `aRemovedFileNeedsNoSuffix…` on. They failed before, though three did so at first partly because they took a removed file for a live one.

**Cost.** The first five bytes of each named file are read once more.
