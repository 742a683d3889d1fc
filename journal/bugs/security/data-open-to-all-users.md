# Every local user could read a node's ids

**How it showed.** Under the usual umask of 022, a secured node's ledgers could be read without a token. So could a backup in a folder that existed already.

| Option | Outcome |
|---|---|
| A mode at each place that creates a file | There are over 20, libraries create more, and the next one would be forgotten. |
| `umask` in the launcher | The commands in `cluster.json` start the JVM directly. |
| Closing the data directory itself | It may be a volume that root owns, or hold other things: `--data /tmp` would break the machine. Files would also be open again once copied. |
| **`umask(2)` in the process** | One native call covers all that it creates. |

`node`, `cluster` and `backup` make that call. For data of earlier releases, a node closes its own directories by name at each start.
The cost is that a log shipper of another user can no longer read a new `--log` file.

**Tests.** `PrivateDataIT` and `DataDirectoryTest.dataThatWasOpenToAll…`.
