# `--allow-id NA` allowed more in `windlass components` than in a cluster

**Found by** a model, in the known issues of 0.7.0.

**How it showed.** With `--dst-prefix card: --allow-id NA`, `components` joined all rows without a card through `card:NA`. A cluster with the same option rejected those links. `--allow-id card:NA` did nothing for a file.

**Cause.** Files compared the option with the cell, and clusters with the whole id.

**Fix.** The whole id now works in every command. `components` and `run`, which no cluster follows, also need it wherever a cluster would. `ingest` and `lookup` still take the bare one, since their cluster has the last word.
Letting a cluster's `NA` cover `card:NA` would have been one rule too. But a cluster that allows the country NA would have begun to join strangers through missing cards, without a word.

**Test.** `ComponentsCommandTest.anIdBehindAPrefixIsAllowedByTheSameOptionAsInACluster`.

**Cost.** `components` and `run` refuse such rows until the option has the prefix. Their message spells it out.
