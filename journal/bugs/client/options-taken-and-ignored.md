# Commands took options and ignored them

**Found by** the tester of a fraud team's work (a model).

**How it showed.** With `--id-prefix`, which its help listed, `lookup` gave every account the size 0.

**Cause.** A model transformer was to remove nine options. The report guessed that it ran too early. It never ran: picocli skips it for a subcommand that is added by its class.

**Fix.** Subcommands are added as parsers. A look at the other commands found more, which are now refused: `--weight` where no weights are read, the options of links for a job without links, those of text for Parquet,
`--src-prefix` beside an `--id-prefix` for the same column, `retractions ID --limit`, and the options of windows for `kafka --tag`.

**Tests.** `EveryOptionIT` runs each command that only reads with and without each option of its help. For the others, `ArchitectureTest.everyOptionIsRead` is a weaker check.
