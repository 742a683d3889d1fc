# `--allow-id` made a second run count the whole file again

**Found by** the tester of clients (a model).

**How it showed.** A file of 1,001 rows, sent again with the option that the first run advised, left 2,001 links in its window.

**Cause.** Keys and cuts followed from the rows that the reader let through.

**Fix.** Rows that only the option lets in change neither. `VouchedLinks` sends them in batches of their own, grouped by their doubtful ids.

**What did not do.** Hashing the refused rows too would have changed the keys of every such file that 0.5.0 has sent.

**What is left.** Past 262,144 such rows the file counts as changed, since they wait in memory. And a changed file still repeats its rows in open windows. Those cannot be read, and
an equal row from another file is a sighting of its own, so only a lasting key for each row could tell.

**Tests.** `IngestTotalsIT.allowingAnIdAddsOnlyItsRows`.
