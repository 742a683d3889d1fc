# A `--kind` that names no field stores links without a kind

**Found by** the tester of clients (a model).

**How it showed.** With `--kind channel` for `/after/channel`, 3,000 links had no kind, and expired under `*`. Nothing was said.

**Cause.** A record may lack its kind, so a missing field is no error.

**Fix.** A record may lack a named field only once another has had it (`NamedField`). Until then the parser gives no link, and the source searches the topic's first and last records (`FieldSearch`).
It stops if none has the field, and nothing has been sent by then. The cluster remembers a field that was seen, so a feed with few kinds is not asked again. `--rare-fields` is the answer for a name that is right.

A mistyped field of `--link` lost whole links in the same way, and has the same guard. But a new topic's first records often lack some link, so the guard begins after 1,000 records. Its first form counted them in each partition, and its tester lost 32,000 links that way.

**Those first records** still lost that link. Stopping at the first record would break feeds of 0.5.0 whose first payment has no device. Guessing from similar names would take `id` for a mistyped `ip`.
So the loss is made up for (`MissedLinks`). Each partition notes the pairs of fields that it was read with, and the group notes once it has seen all of them. A source that brings a new pair after an unproven list reads the first 1,000 offsets again.
Each record with such a link gets a `partial` letter that names its counted links. Sending the link at once would have put it outside the chain of batches that a backup goes by, and its window has usually closed.
A source that stops for a field now also stores its last verdicts, since its corrected successor could not repeat those batches.
With a real broker and 1,200 records, it stopped at offset 1,000. The corrected one wrote 1,000 letters, and the other 200 links counted.

**That fix made links count twice,** as its tester showed by correcting two names in turn. It kept only the last list, and took all records to have been read with it. Now each list is kept with its first offset, and a record gets one letter at most (`eachLinkCountsOnce…`).
A source of 0.5.0 kept no list, so what it has left out gets no letters.

**A restore forgot the fields** that had been seen, so a source with a rare one stopped. The tester who followed the manual read that. They are now in one key for each group, which a backup keeps (`FieldSearchTest.oneRecordInAnyPartition…`).

**What did not do.** The first answer was a warning after 1,000 records, which saved no link. Requiring the field, as `--time` does, would turn the kindless records of working feeds into dead letters.

**Cost.** A feed whose field is in none of the searched records stops until it has the option.

**Tests.** `KafkaCommandTest.aMistypedFieldOfKindsLosesNoKind`, `aRecordMayLackAField…` and `FieldSearchTest`, above all `linksThatAMistypedNameLeftOut…`.
