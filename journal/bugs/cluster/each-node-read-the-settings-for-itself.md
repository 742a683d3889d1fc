# Each node, and each restore, read the cluster's settings for itself

**Found by** three testers of the operator's tools (models).

**How it showed.**

| Case | Result |
|---|---|
| One of four nodes had `--expire '*=2m'` for `'*=90d'` | All 1,000 links went for good. |
| A node started without `--expire` | Nothing expired any more. |
| One node once lacked `--link-store off` | No node could start with its usual options. |
| One node was given `--link-store on` | It exited with 70. |
| A cluster with the options that `verify-backup` printed | It rejected an account that the backup held. |
| A node with `--for-backup`, after the folder was deleted | It did not start. |

**Cause.** The metadata had only the first settings, and some allowances of each voter. The job's parameters came from each process's command line, and the owner of partition 0 expired by its own.
`windlass cluster` had a third copy, and a backup had a part of one node's.

**Fix.** [One record](../../decisions/cluster/one-record-of-the-settings.md) has the settings, and what each node was given beside them. Also, `--allow-id` no longer turns `--literal-ids` off.

**Test.** `NodeSettingsTest`, and `ChangedSettingsIT` on real nodes.
