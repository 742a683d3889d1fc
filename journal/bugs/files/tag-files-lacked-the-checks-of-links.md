# Files of tags lacked the checks that files of links have

**Found by** the tester of tables (a model).

**How it showed.** Rows with `is_fraud` 0 were tagged as fraud. Tags with bare ids were all "accepted" beside links whose ids all had prefixes, and none counted. `--backslash-escapes` was dropped for that file, and then asked for.

**Cause.** `TagFile` was written apart from the reader of links.

**Fix.** `ClearedAccounts` stops at a no in a column that is named for the tag, for fraud or for a verdict. A no under any name was rejected, since `retries` 0 is none. A tester of the fix (a model) got past the first list with `fraud_bool` and `case_status`, so a name now need only hold such a word. The command stops if no tag can meet a link's prefix. The options about quotes, comments and padding are passed on.
`--separator` is not: files of two separators worked together in 0.7.0, and a header of `account` and `time` leaves no doubt.

**Test.** `IngestTagsIT.aFileOfTagsHasTheChecks…`.

**Left.** If only some of the links' columns have a prefix, bare tags can be meant for the others, and pass.
