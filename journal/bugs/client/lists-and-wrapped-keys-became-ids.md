# A list with commas, or a key that a connector had wrapped, was taken for one id

**Found by** the tester of clients and connectors (a model).

**How it showed.** `retract --deny --account card:1,card:2` and `tag fraud --add cust:3,cust:4` succeeded and changed nothing for those accounts.
A source of tags took the keys `["cust:5"]` and `Struct{id=cust:6}` for ids, so neither account got its tag, and there was no dead letter.

**Cause.** Arguments were doubted only for a comma or semicolon at their end. Keys were refused only if they began as a JSON object or string.

**Fix.** A comma or semicolon anywhere stops a command, unless the cluster has that id. A key that begins as a JSON array or as `Struct{` gets a dead letter. `--allow-id` and `--literal-ids` lift both.
Neither rule is in `Doubt`, since `a,b` is a sound id in a file or a field. Neither text is split or unwrapped, since it could be an account of its own.

**Cost.** An id with a comma needs `--literal-ids` while no published link names it, or with a token that may not read.

**What is left.** A quoted list with only spaces passes, since nothing tells it from a name.

**Tests.** `NamedIdsIT`, and `KafkaCommandTest.aKeyThatAConnectorHasWrapped…`.
