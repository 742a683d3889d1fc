# Doubtful ids passed behind a prefix, and as arguments

**Found by** the tester of a fraud team's work, and the second tester of Kafka (a model).

**How it showed.** `cust:101.0` beside `cust:101` gave 20 rings for 10. `retract --deny --account $(cat hubs.csv)` of a Windows file was applied and removed nothing.
With `kafka --id-prefix card=card_`, 600 payers without a card made six rings.

**Cause.** Files, Kafka's tags and the cluster each had a check of their own, and arguments had none. That of files matched only a whole id, and the cluster knows a prefix only by its colon.

**Fix.** `Doubt` judges for all. `FieldIds` asks it about a Kafka field before the prefix goes on, and a record's other links still count. `NamedIds` asks it about arguments,
and takes a doubtful id that the cluster has, so that every stored id can be named.

| Option | Against it |
|---|---|
| Strip the carriage return | Over HTTP that text is an account of its own, which could then not be retracted. |
| Have the source refuse every placeholder | A cluster with `--allow-id NA` would stop getting those links. What the cluster can see is still left to it. |
| Stop at any id that ends in `.0` | `Web_2.0` and `Firefox/120.0` are names. Without a colon, it takes only words and three digits. |
| Take `card_null` in a file for a placeholder | `li_nan` is a name, and HTTP takes both. |

**Tests.** `DoubtTest`, `NamedIdsIT`, `KafkaCommandTest.noPrefixHidesADoubtfulId` and `RefusedLinksTest`.
