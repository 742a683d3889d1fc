# Rows were skipped as comments for a value that is not read

**Found by.** The tester of files and everyday use (a model).

**How it showed.** Under `ref,src,dst,time,note`, rows whose `ref` was `#1001`, `# 12 rent` or `% of turnover` were skipped, with exit status 0.

**Cause.** The guard looked only at `#` before a letter or digit, left empty last cells out of the length, and took the first cell for an id.

**Fix.** `HiddenRows` judges a comment by the columns that are read. If the first is no account, any comment whose accounts and time look like the others' stops the command. Links above a later, wider header were lost in the same way, as titles, and stop it too.

**Test.** `TwoReadingsTest`.

**Cost.** Such a file needs `--comments` or `--no-comments`.
