# A path that led into an array lost its link without a letter

**Found by** a tester of the clients and connectors, which was a model.

**How it showed.** With `--link p,/device/id`, a record whose `device` was an array or a text gave only its other links.

**Cause.** Anything but an object on the way counted as a missing field.

**Fix.** Unless it is null or empty, the record is invalid.

**Test.** `KafkaCommandTest.aLinkIsNotLeftOut…`.

**Cost.** Such a record's other links wait in its letter too.
