# A `--kind` that names no field stores links without a kind

**Found by** the tester of clients (a model).

**How it showed.** With `--kind channel` for `/after/channel`, 3,000 links had no kind, and expired under `*`. Nothing was said.

**Cause.** A record may lack its kind, so a missing field is no error.

**Fix.** None that saves the links. The source now warns if none of its first 1,000 records has the field, as it does for `--link`.

**What did not do.** Requiring the field, as `--time` does, would turn the kindless records of working feeds into dead letters. Stopping after 1,000 such records would stop a feed with few kinds at each start.

**Tests.** `KafkaCommandTest.aMistypedFieldOfKindsLosesNoKind`, which is expected to fail.
