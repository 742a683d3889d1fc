# A starved node took nine turns on a core to restore, and was called slow meanwhile

**Found by** the reader of the project's records (a model), who saw that `StartOfAllTest` had been given 120 s in place of 60, and by the simulation on fresh seeds.

**How it showed.** With each turn on a core taking 8 s, a start of all nodes took 73 s on some seeds. The status then said for a moment that the last node was far slower than the others, although it was only restoring.

**Cause.** A replay took one turn for each ledger, however little it held, and one more to finish. And the status named a suspect as soon as no node was excused, also while that suspect still restored.

**Fix.** Records wait until 16 KiB have gathered, and the last ones share the turn that finishes. While any owner restores, the status names only a node that has been found slow.

**Tests.** `StartOfAllTest` has its 60 s again, and `aRestoringNodeIsNotCalledSlow…`.

**Cost.** None that I know of.
