# A letter that fitted was cut, and could not be tried again

**Found by** a tester of the clients and connectors, which was a model.

**How it showed.** A denied record of 300 kB got a letter with 256 KiB of its value, which was no JSON.

**Cause.** The first attempt to write a letter already cut it, to be safe within Kafka's default limit.

**Fix.** The first attempt cuts nothing.

**Test.** `DeadLettersTest.aLargeLetterThatFitsStaysWhole`.

**Cost.** One more attempt for a letter that is too large.
