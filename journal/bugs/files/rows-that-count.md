# Counts, numbered headers and stand-ins for no id became links

**Found by.** The tester of files and everyday use (a model), who listed which of the admitted cases could be noticed.

**How it showed.** A first row `5000 3000`, a footer `TRAILER,3000`, the header `0,1` of a data frame, `Zahler,Empfaenger` above word ids, and `-1` for a missing id were all read as links, with exit status 0.

**Cause.** Each is a valid link on its own, and nothing compared it with the rest of the file.

**Fix.** `CountingRows` compares the first and last link with the number of rows, at the file's end. `Header` doubts a row that numbers its columns, or has the only capitals or the only word. `DoubtfulIds` doubts `-1` and zeros that are in many rows and have no neighbours. Each stops the command. `--missing-id` refuses the rows of an id, since no option could say that one is a placeholder.

**Test.** `TwoReadingsTest`.

**Cost.** A real hub called `0` among long ids needs `--allow-id 0`. `0,1` above small integers, and a header of unknown words in the ids' own letter case, cannot be noticed.
