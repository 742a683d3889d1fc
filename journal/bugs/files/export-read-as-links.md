# `components` on an export advised jq

**Found by** the tester of tables (a model).

**Cause.** Only `ingest` knew an export. Other commands read its description as a file of links.

**Fix.** `Parts` stops at an export's folder, and names its folder `links`. Reading that unasked was rejected, since the export's deny-list and tags would be dropped in silence. It takes that folder to be there: a tester of the fix had a plain file named `export.json`.

**Test.** `FolderTest.anExportIsNamedAsOne`.
