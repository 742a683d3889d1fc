# Decimals stayed base64, and dates in digits went to 1970

**How it showed.** Kafka Connect's JSON writes a NUMERIC column as base64, so account 4711 became `Emc=` and never met its history. The time `20260301` was taken for milliseconds. Neither gave a letter.

**Decimals.** `ConnectSchemas` reads the schema that each record carries, for the fields under `/payload/` that are read. Connect's dates, which count days, had the same fault and are read there too.

| Option | Result |
|---|---|
| Refuse texts that look like base64 | Not built. Real ids look so too. |
| Rewrite the record as a tree, then parse it as before | Not built. Every payment with a decimal amount would pay for a tree, and writing it back respells other numbers. |
| Hand the reader a parser on the plain value (kept) | Other fields are untouched. The last schema is kept with its bytes, so a record with the same one costs one comparison. |

Plain `bytes` keep their base64. That has been a steady spelling for whoever links such ids only from Kafka, and changing it would split their rings at the upgrade.

**Dates.** A number that a file's reader would take for a date, or would ask about, is invalid without `--time-unit`. Only real dates count, and not the whole range from 19000101, so a replay from 0 meets few.

**Tests.** Three in `KafkaCommandTest`.
