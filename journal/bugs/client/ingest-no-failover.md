# `ingest` tried only the node in `--url` if that died during the reading

**Found by.** The tester of clients and Kafka (a model).

**How it showed.** With four of five nodes ready, the command tried the dead one until its patience ended.

**Cause.** It learnt the nodes through one client and sent through another, whose first call came after the reading.

**Fix.** The sending client asks for the status before the reading.

**Test.** `IngestAgainIT.aNodeThatDiesWhileTheFileIsReadIsNotTheOnlyOneTried`.

**Cost.** One more call.
