# Two stray quotes made one valid link of several rows

**Found by** the author of [the first fix](stray-quotes-in-a-batch.md), who had left it.

**How it showed.** The rows `a,"bud,3` and `b,bud",3` became one link to an id of two lines.

**Cause.** That is valid RFC 4180, and only an invalid link was looked into.

**Fix.** The batch is a 400 if a row has just two quotes, and each of its lines would be a valid row with a time within ten years of the others'. Such an id still goes in as JSON, or with both ids in quotes, as the Java client and Kafka send all and `ingest` now sends these.

**What did not do.** The first rule took anything with digits for a time. `readsBackWhatWasWritten` then had honest ids refused for two of its five seeds.

The new spelling also got a 422 under a key that 0.5.0 had used, as the tester of this fix showed. `ingest` now reads such a key's verdict, as it does behind a proxy. Only that tester's script shows it.

**Tests.** `EncodingTest.strayQuotesThatMakeOneValidLink…`, `IngestTotalsIT.anIdThatLooksLikeRows…`.
