# A space-separated file was split at a comma in a later value

**Found by.** The tester of files and everyday use (a model).

**How it showed.** `c1 c2 {'weight': 1, 'kind': 'card'}` linked every row to the account `'kind': 'card'}`.

**Cause.** Separators were ranked, and only an exact tie stopped the command. The space always lost unless the ids were numbers, and then it always won, which cut card numbers written in groups.

**Fix.** The rank no longer settles a choice with the space. The command stops if two whole values come before the first comma in most rows, if groups of digits come before a comma that is in no fraction, or if the only spaces are inside times, as with `~` for a separator.

**Test.** `TwoReadingsTest`.

**Cost.** A file with no header whose first value mostly has three words needs `--separator comma`.
