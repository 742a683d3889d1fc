# Leads that are still open

Three testers found 28 bugs in 0.5.0, and six testers of the fixes found 28 more, many of them caused by a fix. Three new testers then found 22, and five testers of the next fixes found 13.
The next three found 8, and four testers of those fixes found 11. What is left of all those is in the [known issues](../../../docs/known-issues.md).
These are leads that nobody has run to a result. All are from reading, unless they give a figure.

## Upgrades and restores

- A repeated `POST /v1/restore` that is stuck in a paused node is now checked against a finished restore, but no test shows that.
- In upgrades on busy cores, [one restart of nine](../../bugs/cluster/leads-on-settings-and-backups.md#a-slow-restart-in-an-upgrade) took 75 s.
- A backup through an upgraded node once warned that options differed, although all nodes had the same `--expire`. That was before a later fix to the upgrade.

## Ingest and closing

- A job's `future` record that is sent alone may count twice when its file is sent again with restamping.
- Nobody has tried the console with roles, or programs that follow the documents of 0.4.0.

## Retractions

- Small pieces that were cut from a giant ring, or moved by a repair, probably lose `earliest` in a rebuild.

## Kafka

- After the restore of an old window, up to 91 changes of tags came late, by up to nine windows of 2 s. With sources of 0.5.0 before the backup, two came a window early and one `future` link counted.
- A sink of 0.5.0 that starts after a new one stops both, with errors.
