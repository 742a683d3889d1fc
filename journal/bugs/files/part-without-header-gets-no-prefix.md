# A part without the header got no `--id-prefix`

**Found by** the tester of clients (a model).

**How it showed.** After `split`, the cards of the second part had no prefix, and 101 pairs of strangers were joined. A header spelled `Card ID` was missed too.

**Cause.** A prefix had only to match in one file, and its name was compared more strictly than those of other options.

**Fix.** Names are compared alike. A file without a header stops the command if a prefix by name applies to the same place in another.

**What did not do.** Handing the header on would put the prefix on an unrelated file of the same width.

**Tests.** `SeveralFilesTest.aPrefixReachesEveryPartOrStopsTheCommand`.
