# A Kafka source exited when its brokers' names did not resolve

**Found by** the tester of clients and connectors (a model).

**How it showed.** A source started while its broker was down and had no name, as a stopped container has none. It exited with "No resolvable bootstrap urls". A running source could end in the same way when it made a consumer to read ahead.

**Cause.** Kafka's clients look the names up in their constructors, and report a failure as a wrong setting.

**Fix.** All clients are made in one place, which turns that failure into an outage. The source waits, and logs the names.

**Test.** `KafkaSourceTest.aSourceWaitsWhileItsBrokersNameDoesNotResolve`.

**Cost.** A mistyped name now gives a warning after 15 s instead of an exit, as a mistyped port does.
