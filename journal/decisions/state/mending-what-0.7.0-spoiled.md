# Mending what 0.7.0 spoiled

## The problem

A cluster of 0.7.0 may hold [wrong rings](what-may-run-beside-what.md), and nothing in its state says so. A repair never undoes them, since it looks only near a removed link.

## Options

| Option | Verdict |
|---|---|
| Rebuild every upgraded cluster | It takes 13 bytes of memory and 180 of disk for each account, and the histories of large rings lose their earliest links. Most clusters cannot have the damage. |
| Rebuild where the past allows damage | Chosen. The registers tell whether a rebuild or a preparation has ever run. |
| Only rebuild | Our first plan. It does not mend an escaped cap: the table of full accounts lacks the id, or has a later date, so the rebuild joins the same links. |
| Count neighbours while the rebuild joins | The count is needed before the first link is judged. |

## What it does

`split/Mending` looks at the state in the first pass after the upgrade, or after the restore of an old backup.

1. If the caps differ, `Recount` reads the links of each id below the largest cap that is full, or whose bound is above its cap. The links that are left were all there in their windows, so the date that it finds is never too early. It reads up to 1,024 ids in a pass.
2. A rebuild follows if that found any, if one has run beside caps, or if a range of time was retracted in a cluster that has prepared a removal or has links that do not bind.

A running rebuild or preparation of 0.7.0 starts again, since it may be spoiled too. A rebuild without room gives way to repairs as usual, and is tried again every ten minutes.

The first test then showed a path through a link that no longer bound. The hooks that are filed before a rebuild were checked against the link store, but not against the caps. Now they are.

## What it cannot mend

- Windows that were published before its switch.
- An account that an expiry forgot by mistake. It had no link, and nothing is left of it. An expiry that is pending at the upgrade may still do that to a row which 0.7.0 has already reused.
- An escaped id whose extra links have since been removed. Its bound looks like a stale one.

## Tests

`MendingTest` leaves such state by running early windows with a higher cap, and by applying a retraction without its repair. `SpoiledBackupIT` restores a backup that 0.7.0 itself spoiled.
