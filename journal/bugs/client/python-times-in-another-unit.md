# Python dated tags in 1970, and cut timestamps to their day

**Found by** testers of tables and libraries (models), with `python-tags-go-to-1970.py` and `python-date-drops-later-times.py`. A third found the mixed units, with `python-mixed-units-go-to-1970.py`.

**How it showed.** A chargeback of 20 March showed in the features of 5 March, when its Unix seconds came in a NumPy array. A link of noon was stored at midnight, when its column began with a plain date.

**Cause.** Only a pandas column was checked for its unit, and that check knew no dates in digits. Pandas calls a mixture of dates and timestamps "date", and pyarrow then cuts each value to its day.

**Fix.** One check (`_units.py`) sees the numbers of every call: columns, lists, tuples of links, and single times such as `before=`. `tag`, `untag` and `send` take `time_unit`. A column is also refused if it mixes units, and its name can give its unit, as in a file.
A column of date objects is converted value by value.

**Tests.** `test_columns.py`, `test_no_call_takes_another_unit…` and `test_a_date_does_not_cut…`; the cases of times in `table-cases.txt`.

**Cost.** Made-up times from 12 to 46 days after the start of 1970 look like seconds, and now need `time_unit="ms"` or a `datetime` in every call. Seconds before September 2001 are still taken for milliseconds.
