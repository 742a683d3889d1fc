# Admissions about readers, exports and the audit log that stay

These are from [the review of the documents](what-the-documents-admitted.md), and were judged by reading the code.

| Admission | Why it stays |
|---|---|
| A new cluster believes a bare `Last-Event-ID`. | No fix is possible. In `ResumedStreamsTest`, `aProgramThatIsNoEventSource…` and `suchAProgramGetsAGap…` send the same bytes to clusters in the same state, and want different answers. The first follows the released manual. Remembering which ids a cluster has sent fails that one too, since a program may take its number from any read. |
| A history leaves out merges, `last_time` may be null, and an upgraded cluster lists only later links. | The interface lays down all three, and each reply says so. The links of old releases exist nowhere. [A large part's size](../../bugs/reads/large-part-keeps-its-size.md) is a bug. |
| The audit log cuts a large lookup. | The line has the token and `body_bytes`, so a cut one reads as "any account", as that of an export does. The same token may export all labels. Whole bodies of 100,000 ids would fill the log, and a full log refuses reads. |
| Lines on reads are not synced, and input goes on without its line. | Neither shows anything to a caller who may not see it. The promise is a line before each read's answer, and names the first limit. Missing lines are counted and raise an alert. |
| A source's metrics need no token. | They are off by default, and then on loopback. They hold counts, offsets and the names of the topic and the group, and no account. |
| Exports pass on ids that start with `=`. | Programs must read ids back unchanged. The console's files, which are meant for spreadsheets, mark every text with an apostrophe. |

Two leads of the tester of a user's work stay too.

| Lead | Why it stays |
|---|---|
| `=""`, `b''`, `#NV` and `System.Object[]` are accounts. | HTTP must keep taking the ids that it takes, and the spellings must be the same on every way in. `--missing-id` and the deny-list keep them out. |
| A job's `future` record that is sent in a file of its own counts again when its first file is run again. | It is then in two files, and equal records of two files both count. This was not run. |
