# `is_match: false` was missed if the first rows lacked the key

**Found by** a tester of clients and connectors (a model).

**How it showed.** JSON lines without nulls had 3,000 unreviewed pairs first. The rejected pairs after them joined rings, with exit 0.

**Cause.** Keys that the sample lacks were looked at for deletions and roles, but the check for non-matches came later, and knew only the sample's columns.

**Fix.** A row keeps the values of late keys that could be verdicts, and `NonMatches` judges them by the same rule.

**Test.** `UnreadValuesTest.aVerdictThatTheFirstRowsLack…`, which failed before.
