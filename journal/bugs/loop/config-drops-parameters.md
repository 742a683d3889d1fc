# Only the last `param` line of a configuration file counted

**Found by.** The tester of the operator's tools (a model).

**How it showed.** With `param = factor=2` and `param = offset=5` the job ran with its default factor, and published a wrong result.

**Cause.** The file was loaded into `Properties`, where a repeated name replaces the earlier one, and then served as picocli's defaults, which hold one value. For the same reason any `--param` on the command line dropped all of the file's.

**Fix.** All lines are kept. Parameters become arguments, lists are joined, and any other repeated name is refused.

**Test.** `ConfigFileTest`.

**Cost.** A node whose file sets a single option twice no longer starts.
