# A star in a prefix, or a comma in a kind, silently matched nothing

**Found by** the tester of tables (a model).

**How it showed.** `--cap 'device:*=5'` capped no id, for the cluster's life. `--follow-kind card,device` followed no link, so every feature was 0.

**Cause.** Both were taken letter by letter, although `--cap '*=5'` and `--bind-kinds card,device` suggest otherwise.

**Fix.** A star is refused in `--cap`, `--tag-prefix` and the deny-list's `--add-prefix`. Dropping it was rejected, since a cluster that has such a cap would then differ from its own options. `KindLists` reads kinds for `--bind-kinds` and for searches. `retract --kind` takes one kind, and refuses a list.

**Tests.** `CapsIT.aClusterRefusesRules…`, `NearIT` and `KindListsTest`. The deny-list's refusal has none.

**Cost.** A node whose options have such a star does not start until it is left out. A kind with a comma is now written `a\,b`.
