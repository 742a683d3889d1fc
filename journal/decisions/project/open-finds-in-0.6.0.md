# Leads from 0.6.0, and what became of them

Three testers found 28 bugs in 0.5.0, and six testers of the fixes found 28 more, many of them caused by a fix. Three new testers then found 22, and five testers of the next fixes found 13.
The next three found 8, and four testers of those fixes found 11. The last three found 13, and three testers of those fixes found 8. What is left of all those is in the [known issues](../../../docs/known-issues.md).

They also left leads that nobody had run to a result, most of them from reading. Those that could be a loss or a wrong answer were tried for 0.7.0.

## They showed, and are fixed

| Lead | What showed | Entry |
|---|---|---|
| A source that starts before `restore` leaves a bookmark that overrides the backup's place. | 20 links were skipped. | [No silent guesses](../kafka/no-silent-guesses-in-a-restore.md) |
| The keys of `MissedLinks` are in no backup. | None of 50 letters came. | the same |
| After a restore, up to 91 changes of tags came up to nine windows late. | With the links 50 windows ahead, all changes went to window 50. | the same |
| Two changes came a window early. | In the simulation, a node that heard late of a close dated a change back. The testers had suspected sources of 0.5.0, and I cannot tell whether that was a second cause. | the same |
| A run of `windlass cluster` never gets ready, its nodes are restarted by hand with the old value, and the next run uses that run's value. | `--keep 10` came back after it had been undone. | [The options of a short run](../../bugs/cluster/options-of-a-short-run-forgotten.md) |
| Of two `retract --deny` that race with one key, the loser may allow an account that they share. | It did, behind a proxy that let the other in first. The loser now takes nothing off the deny-list if its key has made a retraction, and says that its accounts stay there. | `IngestAfterRetractionIT.aCommandThatLosesItsKey…` |
| A job's `future` record that is sent alone may count twice. | It did. | [A refused record](../../bugs/client/refused-record-sent-twice.md) |
| A Kafka time of `20260301` lands in 1970. | It did. | [Decimals and dates](../../bugs/kafka/decimals-and-digit-dates.md) |

## They did not show

**A `POST /v1/restore` that is stuck in a paused node.** `StuckRestoreIT` pauses a node between the backup's settings and its deny-list, restores through the others, allows the denied account, and wakes the node. The account stays allowed.
With the check against a finished restore taken out, it is denied again. My first try had three nodes and hung, as it must: a cluster of three waits for a paused node.

**A Kafka group that is taken for given up in a full cluster.** The cause went with `Convoy`, since [a replay's marks are now stored](../closing/who-closes-after-a-restore.md). To be sure, I restored onto three nodes of 400 MB, and let one group fill them before the other had started.
The coordinator and a second node were then killed three times, each just after a window had closed, with `--max-hold 5s`. All 2,400,600 links counted, with no letter. That was one run.

**`--expire never` may be forgotten by a stop just after `Ready`.** An outside check tried six times. By the code, the voters would have to refuse writes for seconds while all nodes are reported up.

## They are no loss or wrong answer

- If a request without `deny` takes a retraction's key while another with `deny` waits, the accounts stay denied. The 422 says so.
- `restore` refuses a cluster that was started with `--for-backup --expire never`, and a finished restore that is run again exits with 1. Both were seen, and both say why.
- A backup through an upgraded node once warned that options differed, although all nodes had the same `--expire`. That was before a later fix to the upgrade.
- In upgrades on busy cores, [one restart of nine](../../bugs/cluster/leads-on-settings-and-backups.md#a-slow-restart-in-an-upgrade) took 75 s.
- `fully_replicated` returned 64 to 72 s after a short kill while repairs ran. Mending ledgers gives way to the engine for up to 60 s, which fits.
- In a cluster of two releases, `retract --deny` leaves the account denied and prints only that the request timed out. The upgrade to 0.7.0 stops all nodes.
- A sink of 0.5.0 that starts after a new one stops both, with errors.
- Small pieces that were cut from a giant ring, or moved by a repair, probably lose `earliest` in a rebuild. A false there claims nothing.
- After a restore, a link counted that the first cluster had rejected as `future`. Its verdict came after the backup, and its time had come since. It counts once, in its own window, and [the manual](../../../docs/kafka.md#after-a-restore) says so.

## Not tried

The console with roles, and programs that follow the documents of 0.4.0.
