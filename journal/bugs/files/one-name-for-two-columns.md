# A name that two columns had chose the first

**Found by** a tester of clients and connectors (a model).

**How it showed.** The export of a join had two columns `id`. `--src id` took the shop's, and all cards became one ring. In JSON, `--src IP` read `ip`.

**Cause.** `indexOf`, and keys that are matched in any letter case.

**Fix.** Both stop the command. The four keys of HTTP keep its rule, that the spelling in lower case wins.

**Tests.** `UnreadValuesTest.aNameThatTwoColumnsHave…`, and the last case of `aJsonValueThatIsNeeded…`. Both failed before.
