# A kind that first came after 2,000 JSON lines was dropped

**Found by** the tester of clients (a model).

**How it showed.** 500 links lost their `"type": "card"`, and expired under `*` a year early.

**Cause.** The columns came from the first rows, and other keys were ignored.

**Fix.** `LateKeys` stops the file at a key that might have been chosen. `--kind` and `--weight` can name such a key, which must then appear somewhere.

**Tests.** `LateKeysTest`.
