# Static members got past the comparison of a group's fields

**Found by** a reviewer of how the libraries are used (a model), from the broker's source, and then with a real broker.

**How it showed.** Two sources had `group.instance.id` in `--config`. One was restarted with another `--dst`, and both ran on: of 200 records, 100 gave their payee and 100 their card, with no letter.
The other way round, a source that had rightly been refused was still refused at five starts after it had been corrected.

**Cause.** `ReadingAssignor` compares the members' fields in a rebalance. Kafka gives a static member that returns within its session the assignment that it had, and runs none.

**Fix.** The source drops that property, and warns. Refusing it would stop every source whose file of properties is shared with other consumers. Adding a digest of the fields to the member's id would mend the first case, but a corrected source
would still wait out its predecessor's session, and the id would no longer be the one that the operator gave.

**Cost.** A restart of a source is a rebalance, as it is without the property.

**Test.** `ContentsTest.norCanOneThatReturnsAsAStaticMember`, which failed without the fix.
