# Finds and leads that are still open

Three testers found 28 bugs in 0.5.0, and six testers of the fixes found 28 more, many of them caused by a fix. These are the ones that have no test yet, with what it takes to show them. Causes are read, and not proved.

| Find | Tester of | To show it | Cause |
|---|---|---|---|
| A cut zone leaves an unreadable ledger (3 of 3) | the fixes to the core | Nine nodes in three zones, and one sender. Cut one zone off on the storage port. With twelve more senders it passes. | `Sealer.closed` keeps an entry that has two holders, even if both are in the cut zone. If so, the loss of that zone's disks would leave the ledger unreadable for good. |
| A starting node names its cluster to strangers | the same | `GET /v1/status` without a token, while a secured node restarts. | `NodeSecurity.isStranger` is false until the tokens are loaded, and `Router.headersFor` goes by that. New with the header in refusals. |
| Restamping brings an old hub back | the fixes to the commands | Retract a hub, pass `--keep-links`, and send a file from before the first link with `--late restamp`. | `LateLinks.wanted` ignores the answer `unknown` for a row without a sighting. |
| Rows after a leap are accepted and unpublished | the same | `ingest --keep-open` of a file with a few rows far ahead, and then again without it. | The rule that keeps a stray row from closing a year. It was kept, since that was worse. |
| A spared row is called retracted | the same | A pending range, and a row whose other sighting is not published yet. | New with the check for retracted rows, which reads published links. |
| A file of 0.5.0 counts twice | the same | `ingest --allow-id` by 0.5.0, and again by this release while its windows are open. | Allowed rows now have batches of their own, so the keys differ. |
| A second `--allow-id` counts twice | the same | `--src-prefix c_ --keep-open` with `--allow-id NA`, and then also `--allow-id None`. | `VouchedLinks.add` judges ids with their prefix, so both share a group whose key changes. |

## Leads that nobody has run to a result

- `ingest --late restamp` after the retraction of a range had not finished 30,000 rows of three hubs in 45 s. It reads an account's links for each row.
- A restarted owner may tidy a retraction's input before a voter repeats a backup's hold.
- A change of tags or a retraction without a key is forwarded with retries, and so may land after a later change.
- Links that are sent again after a restore are `denied` if the backup's deny-list is later than they are.
- A writer or hold of a revoked token may keep windows open. A replaced `first-admin` may make a token for 30 s, since its maker is checked by name.
- After a pause of expiry under 0.5.0, `noteQuiet` may take a time with links for empty.
- `--expire` now refuses kinds with `'`, `|`, `;`, `,` or `=`.
- A `kmeans` node on an empty disk, without `--job`, probably lacks its own call.
- A source of tags with a backup of 0.5.0 and expired offsets seems to apply every change again. Retrying a `partial` letter should double its accepted links.
- The sink refuses a progress topic with `cleanup.policy=delete` even if its retention has no limit.
- A new holder of a copy calls itself complete until its next poll of the catalog, so `fully_replicated` may be true half a second too soon.
- A large batch without a key can still be refused for memory again and again.
- `nodes replace` admits a newcomer with far too little memory. With `?late=restamp`, a negative time is accepted.
