# Placeholders and deletions added links

**How it showed.** Files refused `null`, but HTTP and Kafka took it, and two records with `card:null` merged two rings. A deletion was known only under the name `op`, so
Debezium's `__deleted` and the marks of Delta Lake, Snowflake and Fivetran gave 1 ring for 20.

**Fix.** `Placeholders` and `Deletions` each hold the one rule that every way in asks.

**Where a cluster judges placeholders.** An operator learns only afterwards that `NA` is an account, so the rule must be able to change.

| Option | Result |
|---|---|
| While decoding, like other invalid links | Not built. A verdict holds a hash of which links were invalid, so a retry after an upgrade or a change, or at a node with other options, would get a 500. With `ingest`'s lasting keys, for good. |
| A rule that is fixed when the cluster is created | Simplest, but the only remedy for one wrong id is a new cluster. |
| Beside the deny-list, with two bits for each row in the verdict's note (kept) | A key keeps its verdict through any change, and `ingest` has those rows judged again. Batches without placeholders store nothing more. |

The rule follows the voters as the grace does, and goes into backups. Stored settings without it mean "take all", which is how an upgraded cluster takes what it took.

**Deletions.** The names are a list, since a pattern such as "ends in deleted" would refuse `sender_deleted`, which is about something else. A single letter counts only under
names that feeds use: under `type`, `D` is a debit. A batch with such marks that 0.4.0 stored gets the existing 500 if it is retried after the upgrade.

**Tests.** `OneRuleTest`, `MisreadFilesTest.aRowThatAFeed…`, and two in `SettingsTest`.
