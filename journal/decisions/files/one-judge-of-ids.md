# One judge of ids on every way in

**The problem.** Files and Kafka asked `Doubt`, but a cluster asked only `Placeholders`. A data frame whose column of cards had one null sent `201.0` over HTTP, and 0 of 10 pairs that
shared a card ended in one ring. And no way in knew the SHA-256 of the empty text, so 10 users without an e-mail address became one ring.

**The choice.** The cluster asks `Doubt` too, beside the deny-list, where a key keeps its verdict [through any change of the rule](../../bugs/files/one-rule-for-links.md).

## Existing clusters

A cluster may have accounts such as `7.0`, and must not start to refuse their links.

| Option | Result |
|---|---|
| Let `--no-literal-ids` mean the new rule | Not built. 0.6.0 prints that option for a restore, and operators have it in their files, so an upgrade would have changed what is taken. |
| A hidden edition in the settings, with no option | Not built. A local cluster hands its settings to its nodes as options, and an operator could never adopt the new rule. |
| A setting of its own, `--strict-ids` (kept) | Stored settings and backups without it read as off. It changes as the other settings do, once all nodes agree. |

It is left out of the stored form while it is off, so an old backup's description reads back byte for byte.

## What counts

- **Invisible characters** are refused over HTTP too. I hesitated, because JSON spells a tab on purpose while a file gets a byte order mark by accident. But a program that reads such a file and posts its cells
  splits a ring in the same way, and Kafka's JSON was already judged so. Three tests had put such ids into a cluster, and now start it with `--no-strict-ids`.
- **Hashes** are matched at the id's end, so no prefix hides one. The shortest has 16 hexadecimal digits. With about 1,500 spellings, a random id matches with a chance of 10^-16. Eight digits would have refused real ids among
  ten billion. Hashes of `None` and `nan` count too, since that is what `sha256(str(value))` gives for a missing value.
- **Hexadecimal ids** such as `12e345` pass. An exponent counts only with a plus or a point, which no hexadecimal id has.
- **Lists in a cell** are no doubt about an id, but a fault of a column, and only files stop at them.
- **Times over HTTP** stay milliseconds, whatever they look like. The interface defines their unit, and replays that count from 0 pass through 20260301. Kafka's fields have no defined unit, so there the number must be vouched for.

## The cost

`Doubt` used to clear an id by one pass over its bytes, unless it had a point, a comma or no digit. So every e-mail and IP address met four patterns, which a node cannot afford for each link. It now clears printable ASCII eight bytes at a time, and uses
the patterns only for an id that ends as a reformatted number can. Hashes cost one look into a table by the last eight bytes. `DoubtTest` compares the quick tests with the patterns on 300,000 random ids.
`components` on three million links between e-mail and IP addresses took 28 to 31 processor seconds in three runs, against 30 to 40 in 0.6.0, on a busy machine. The cost on a node was not measured.
