# Kafka times in seconds went to January 1970

**How it showed.** On the manual clock, 100 records with Unix times in seconds were all accepted into windows of 1970, with no warning. A file with the same times was read right.

**Cause.** The source read a number as HTTP does, always as milliseconds.

**Fix.** `--time-unit`. Without it, a number that is a likely date in seconds, microseconds or nanoseconds is `invalid`, by the rule that files use, and its letter names the option.

Reading such a number as seconds would have been friendlier. But a file shows its first rows before anything is sent, and a record stands alone: a replay that counts milliseconds from 0
would jump to 2001 on its twelfth day.

**Test.** `KafkaCommandTest.aNumberThatLooksLikeAnotherUnitNeedsItStated`.
