# Binary ids could not be spelled as in files

**Found by** a reader of the known issues, which was a model.

**How it showed.** A decimal without a schema became a base64 id, and a binary id from Kafka and from Parquet made two accounts.

**Cause.** Nothing in such a record shows what its text is, and [guessing was rejected](decimals-and-digit-dates.md).

**Fix.** `--decimal F` and `--hex F` say so. The default stays, since a change would split the rings of those who have such ids only from Kafka.

**Test.** `KafkaCommandTest.idsInBase64…`.

**Cost.** Two options.
