# Python took old seconds for milliseconds, and missed some marks of deletion

**Found by** a tester of the fixes for clients (a model).

**How it showed.** Links and tags with Unix seconds from before September 2001 were dated in January 1970. Rows of a frame became links although they were marked as deleted, if the mark was `b"d"` or `Decimal("1.00")`, or was in the index.

**Causes.** Only numbers from 1,000,000,000 on looked like seconds, where files ask from 100,000,000 on. Marks were compared with `str(value)`, and only in columns.

**Fix.** Links, tags and frames have the files' limit. A single time, such as `before=`, keeps the old one, since such a call has no `time_unit` and stores nothing. A tester of this fix (a model) noticed that the bounds of `retract(seen=…)` had kept it too, although a retraction cannot be undone. They have the files' limit now (`test_a_retraction_refuses_old_seconds`), so made-up times there must be datetimes.
Marks and verdicts are spelled as a file would have them, and the index's named levels count as columns.

**Tests.** In `test_columns.py`: `test_seconds_of_the_1990s_are_refused`, which was an expected failure, and the three after it. The table of cases holds files and frames to the same limit.

**Cost.** A program whose made-up times count from 0 must give `time_unit="ms"` once they pass 28 hours, where it had to at 11.5 days. Nothing in such a number tells the two apart. Four of our own tests had such times, and now name their unit.
