# The manual's training set mixed rows if the frame's index repeated

**Found by** a tester of tables (a model), with `python-recipe-mixes-rows.py`.

**How it showed.** After `pd.concat` of two months, 8 payments gave 16 rows, and 4 had features from after their time.

**Cause.** The features have the frame's index, and the manual joins by it.

**Fix.** `lookup_frame` and `near_frame` refuse an index that repeats. Changing only the manual would have left every copy of the old recipe wrong.

**Test.** `test_history.py`, `test_a_frame_is_looked_up_with_the_checks…`.

**Cost.** A program that joined such a frame by position must now call `reset_index(drop=True)` first.
