# Seven leads on settings and backups

**Found by** the testers of the stored settings (models), from the code. Six showed in tests at the first try. Tests are in `NodeSettingsTest` unless named.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two of three nodes had `--expire '*=2m'`, and were stopped and corrected. The third started with it, and it was stored. | A stopped node's proposal still counted. | Once all back a change, each running node confirms it. | `aChangeThatWasTakenBack…` |
| `--literal-ids` on the founding node alone was stored. | The first link needs a rule, so that node decided. | It is a proposal. Until all nodes have started, it holds if all the started ones have it. | `aSlipOnTheNodeThatFounds…LetsNoPlaceholderIn` |
| `--keep-links 60` became 5000 after `--keep 60` and `--keep 5000`. | Equal values meant that one follows the other. | The settings say whether it was given. | `rawLinksStaySetApart…` |
| A stuck copy of `POST /v1/restore` reset the settings. | Their write did not ask whether its caller still waited, as all others do. | It asks. Each write of that call also checks that the restore is still under way, since a proxy can hide that a caller has gone. | `aRestoreWhoseCallerHasGivenUp…`, for the first part |
| A configuration file refused the `no-literal-ids` that `verify-backup` prints. | Picocli keeps negated names in a map of their own. | The file takes both names. | `ConfigFileTest.aSwitchHasBothItsNames…` |
| `--expire` could not name a kind such as `o'brien`. | Those signs are refused, since they mostly mean a list. | A backslash before one makes it part of the kind. | `ConfigFileTest.aKindMayHaveTheSigns…` |

For the first I thought of asking the coordinator whether all nodes are up. A new cluster would then take links before its options held.

**A slip to `--expire never` does go into a backup.** That is right. Nothing tells it from the first node of a change from two minutes to 90 days, and with the stored value the restored cluster would remove links that
the original keeps. What was wrong is that the warning got lost. The backup now holds it, and `backup`, `verify-backup` and `restore` print it.

**Cost.** Each change costs the voters a second write for each node. The node that completes one waits for that before it starts its engine, usually a quarter of a second.

## A slow restart in an upgrade

A tester saw one node stay `recovering` for 30 to 60 s. I upgraded nine nodes of three-node clusters under load, on busy cores. Seven restarts took 17 to 23 s, one 45 s and one 75 s, and all ended by themselves.
In that of 45 s the node was `recovering` for about 6 s, and most of the time went before it stopped. The slowest was not traced. The check at a start gives way to windows for up to a minute, which would explain it.
