# A list of rules was read as one rule

**Found by.** The tester who worked as a user, and the second tester of the operator's tools (both models).

**How it showed.** With `--expire card=365d,transfer=365d --expire '*=7d'`, all 20 links that were to stay for a year were gone after 12 days. A configuration file had no way
to give two rules, and `--expire` on the command line dropped the file's rule for another kind. `--tag-prefix`, `--id-prefix` and `--param` took a list for one long value.

**Cause.** A kind and a prefix may be any text, so nothing checked them. The file's values were picocli's defaults, which hold one value and give way to any on the command line.
An earlier fix had mended that for maps only.

**Fix.** Each of these options refuses what looks like a list. For `--param`, whose values often hold commas, that is a value which sets another of the job's own parameters.
The file is now read after the command line, and adds each line of a repeatable option that the command line has not replaced by name.

Splitting at commas was the other choice. It would have given existing commands a new meaning without a word, and for `--id-prefix` other accounts. It also leaves `card,transfer=365d` misread.

**Test.** `ConfigFileTest`.

**Cost.** A kind with one of `=,;|*'"` needs `--param expire=KIND=MILLISECONDS`, with the kind percent-encoded.
