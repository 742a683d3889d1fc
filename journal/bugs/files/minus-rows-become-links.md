# Rows that a `-` marked as deleted became links

**Found by** a tester (a model), by reading. It was then run, with `--op change` and with a column named `op`.

**Cause.** `-D` and `-1` marked a deletion, and a bare `-` did not. The sample that `--op` goes by even left it out, as a placeholder.

**Fix.** `-` is a deletion under any name of an operation, in files, HTTP and Kafka. Under another name it is one if the first rows have a `+`, since beside flags or dates it means no value. A `+` that comes only later stops the command.

**Test.** `SeveralFilesTest.aMinusBesideAPlusIsADeletion`.
