# One damaged byte of Parquet made a command spin for ever

**Found by** the tester of libraries (a model).

**How it showed.** A file of 576 bytes took a full core and printed nothing.

**Cause.** If a page claims more bytes than its chunk has, Hardwood 1.1.0.Beta3 copies zero bytes in an endless loop. Its bytecode shows no check for progress in `assembleFromChunks`.

**Fix.** `PageSizes` walks a column's page headers before the library reads it, also in Delta's checkpoints. A time-out was rejected: the loop ignores interrupts, and no time suits every disk.

**Tests.** `ParquetTest.aPageThatIsLongerThanItsColumn…`. `noDamagedByteMakesAReadingHangOrCrash` changes each byte of a sample in turn. Only the tester's script was run against the old code.

**Cost.** One read of 512 bytes for each page of each sampled column, before the first row. That was not timed.
