# `ingest` sent nothing through a proxy with a limit on bodies

**How it showed.** nginx allows 1 MiB by default, and a batch of text ids has up to 2 MiB. Every run stopped at the first 413, and said to run it again.

**What made it hard.** A batch's key follows from the file, so that a second run counts nothing twice. Smaller batches need other keys, and the next run may
take another way, with another limit or none.

| Option | Against it |
|---|---|
| An option for the size | Another size gives other keys, so a second run with it counts every link twice. |
| Smaller batches for all | The keys of 0.4.0's runs would no longer be met, and some proxy's limit is always lower. |
| Halves under keys of their own | A later run without the proxy sends the whole under its unused key. |
| The same, after giving the whole's key an empty batch with the memo `halved` | Chosen. The key decides once between whole and halves. A later whole gets a 422, reads the memo, and halves too. |

**Left.** If the whole went in first and the limit came later, its verdict cannot be asked for, since that takes the body. The run stops and names the proxy. Nothing counts twice.

**Test.** `IngestBehindProxyIT`. **Cost.** One refused upload for each new lowest size, and one empty batch for each halving.
