# One record with the time `1e-99999999` stopped the source

**Found by** a tester of the clients and connectors, which was a model.

**How it showed.** With `--time-unit`, no partition was read any more, and nothing was logged.

**Cause.** Rounding that number works out a power of ten with 100 million digits, on the source's main thread.

**Fix.** `NumericTimes` refuses an exponent beyond 1,000, for files too.

**Test.** `KafkaCommandTest.aTimeWithAHugeExponentIsInvalid`.

**Cost.** None.
