# Frames lacked the checks that files have

**Found by** a tester of tables (a model), with `python-sends-deleted-rows.py` and `python-prefix-hides-placeholder.py`.

**How it showed.** 20 unrelated customers were in one ring through rows that `_change_type` marked as deleted, and in 11 rings through the id `dev_nan`.

**Cause.** A frame left all checks to the cluster, which sees neither the other columns nor an id without its prefix. By reading, frames also lacked the checks for `-1`, lists of ids, pairs that are no match, and two kinds of id.

**Fix.** Frames have all of these, and [one table of cases](../../decisions/client/frames-as-files.md) holds them to the files' results. `lookup_frame` and `near_frame` share the checks of ids: `"102.0"` used to get the features of an unseen account.

**Tests.** `test_table_cases.py` and `TableCasesTest`; `test_history.py`, `test_a_frame_is_looked_up_with_the_checks…`.

**Cost.** Reading and encoding 2 million links with text ids takes 0.66 s of processor time, and took 0.27 s. With two kinds of id and no prefix it takes 1.1 s. A frame of 20 such rows takes 1.6 ms, and took 0.4 ms. Large frames of integers are no slower.
