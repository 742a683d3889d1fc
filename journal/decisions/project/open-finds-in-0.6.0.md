# Leads that are still open

Three testers found 28 bugs in 0.5.0, and six testers of the fixes found 28 more, many of them caused by a fix. Three new testers then found 22, and five testers of the next fixes found 13.
The next three found 8, and four testers of those fixes found 11. The last three found 13, and three testers of those fixes found 8. What is left of all those is in the [known issues](../../../docs/known-issues.md).
These are leads that nobody has run to a result. All are from reading, unless they give a figure.

## Upgrades and restores

- A repeated `POST /v1/restore` that is stuck in a paused node is now checked against a finished restore, but no test shows that.
- In upgrades on busy cores, [one restart of nine](../../bugs/cluster/leads-on-settings-and-backups.md#a-slow-restart-in-an-upgrade) took 75 s.
- A backup through an upgraded node once warned that options differed, although all nodes had the same `--expire`. That was before a later fix to the upgrade.
- If a run of `windlass cluster` never gets ready, and all its nodes are then restarted by hand with the old value, the next run uses that run's value. `--expire never` may be forgotten by a stop just after `Ready`.
- `restore` refuses a cluster that was started with `--for-backup --expire never`, and a finished restore that is run again exits with 1. Both were seen.
- Lasting keys from before `restore` survive it, so a source that started too early could leave a bookmark that overrides the backup's place.
- In a mixed cluster, `retract --deny` leaves the account denied and prints only that the request timed out. That was seen.

## Ingest and closing

- If a request without `deny` takes a retraction's key while another with `deny` waits, the accounts stay denied. Of two commands that race with one key, the loser may allow an account that they share.
- `fully_replicated` returned 64 to 72 s after a short kill while repairs ran. Mending ledgers gives way to the engine for up to 60 s, which fits.
- A job's `future` record that is sent alone may count twice when its file is sent again with restamping.
- Nobody has tried the console with roles, or programs that follow the documents of 0.4.0.

## Retractions

- Small pieces that were cut from a giant ring, or moved by a repair, probably lose `earliest` in a rebuild.

## Kafka

- After the restore of an old window, up to 91 changes of tags came late, by up to nine windows of 2 s. With sources of 0.5.0 before the backup, two came a window early and one `future` link counted.
- A sink of 0.5.0 that starts after a new one stops both, with errors.
- In a full cluster, a group may still be taken for given up, if the coordinator and the node with its mark both fail just as it closes a window.
- The keys of `MissedLinks` are in no backup.
- On the manual clock, a time of `20260301` lands in 1970 without a word. That was seen.
