# Python still put some seconds in 1970

**Found by** a tester of the fix for Python's units (a model).

**How it showed.** Links landed in January 1970 from a column `time_ms` that held seconds, which 0.7.0 had refused. So did one stray row beside `time_unit=`, a minority of `send`'s tuples, and exactly half of a frame.

**Cause.** The fix let a column's name state its unit, and checked nothing once a unit was stated. Strays were sought only in columns, and only against a strict majority.

**Fix.** A name that says milliseconds is checked like no name. Every call refuses a time that is a thousand times too small beside real dates, after any unit is applied. Other small times in `send` stay `late` rejections, since programs rely on that.

**Tests.** The two `test_seconds_…` in `test_columns.py`, whose four cases failed before.
