# Leads that are still open

Three testers found 28 bugs in 0.5.0, and six testers of the fixes found 28 more, many of them caused by a fix. Three new testers then found 22, and five testers of the next fixes found 13.
What is left of those is in the [known issues](../../../docs/known-issues.md). These are their leads that nobody has run to a result. All are from reading, unless they give a figure.

## Settings and backups

- A node that is down keeps its proposal, so a change that was taken back could still be stored.
- A backup saves the settings in force, so one node's slip to `--expire never` may carry into a restore.
- `--literal-ids` on the founding node alone is stored without a warning.
- A stored `--keep-links 60` became 5000 after `--keep 60` and then `--keep 5000`.
- `verify-backup` prints `--no-literal-ids`, which a configuration file refuses.
- `--expire` refuses kinds with `'`, `|`, `;`, `,` or `=`.
- A repeated `POST /v1/restore` that is stuck in a paused node might reset settings or lists after the restore.
- `nodes replace` admits a newcomer with far too little memory.
- In an upgrade of three nodes on busy cores, one stayed `recovering` for 30 to 60 s. A second try took 8 s.

## Ingest and closing

- A writer or hold of a revoked token may keep windows open. A replaced `first-admin` may make a token for 30 s, since its maker is checked by name.
- A large batch without a key can still be refused for memory again and again.
- A change of tags that gets a 422 still uses up a tag's name. A batch that is retried across a change of `--allow-id` may get a 500.
- Catching up after a long outage with a short `--expire-every` ran at about ten periods a second.
- A second tab of the console may stop an order whose denial takes over 5 s.
- A grown file exports each open window in turn. With 30,000 that took 107 s, against 33 s for a new file.
- An `ingest` without `--late restamp` calls rows `retracted` while their restamped copies wait. `--skip-lines` refuses titles such as `Report,2024-01-02` above ids that are words, and offers no way round.
- The new rules of closing, and repairs in parts, have hardly run beside nodes of 0.5.0.

## Retractions

- 20,000 pending ranges were not applied after 59 windows and a kill, where 3,000 took 8. They may be slow or stuck.
- 6,000 removals a window took the budget of memory from 71% to 94%, and 20 of 24 retractions then waited for it.

## Kafka

- The sink may refuse `--from` on a new cluster if its topic has ends that 0.5.0 wrote, and may repeat such windows on a restored one.
- A group that began after the backup seems to get no check of a late reset. `go-live` seems not to warn of a group in the backup that has not started.
- `--op` on a column of `+` and `-` seems to take the `-` rows as links.
