# Three ways to lose links by the manual's steps after a restore

Superseded: the coordinator now [closes the windows of a restored cluster](../../decisions/closing/who-closes-after-a-restore.md).

**Found by** the tester of the fixes to Kafka (a model), who followed the steps word for word with a real broker. Each showed at least twice, and passed without its trigger. The links are still in their topic or file.

| How it showed | Cause | What was done |
|---|---|---|
| `go-live` ran while a source was still replaying 3 million old records. None of the 20 links that the backup lacked counted. That was with `--max-hold 5s`. | `go-live` waits only for `ingest`. A replay is spared `--max-hold` only on the manual clock (`Watermark.isHeldUpByCluster`). | The steps now say to wait. That is no fix: a replay should be spared on either clock. |
| A group that had stopped just before the backup was started first, and 15 or 16 of a file's 20 links were `late`. | Its writer was still registered, so the backup listed it. Started before `ingest`, it closed the windows. The steps had named such a group in the wrong place. | The steps now go by whether its writer was registered. Nothing stops the wrong order. |
| `ingest` was paused or killed for over 20 s, and three quarters of its rows were `late`, also in a second run. | Its writer lapsed, and [the sources wait](kafka-source-passes-a-running-ingest.md) only for that. I had taken the lapse for a merit. | Nothing. It needs a stored place like a group's, which only its end or an operator removes. |

They were found too late for a change of the code to be tested, so no fix was tried.

**Test.** `WatermarkTest.norDoesItAfterGoLive` shows the first, and is expected to fail. The other two have none.
