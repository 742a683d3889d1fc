# A node without `--grace` shortened its cluster's

**Found by** the tester of the operator's tools (a model), from the code.

**How it showed.** A cluster had a grace of a minute. Started again without the option, its nodes had 5 s, and a link of 20 s ago was `late`. One such voter is enough once it coordinates.
Likewise a node without `--future-windows` rejected links as `future`, and one without `--max-supersteps` would fail a long loop.

**Cause.** A left-out option meant the default. That had been [mended for `--keep`](../state/keep-left-out-deletes-windows.md) alone.

**Fix.** The same records of the voters' settings now serve all five options, as `Allowances`.

**Dropped.** Letting the longest grace among the live nodes decide, as for `--keep`. Every node uses the grace in its own part of closing, so it would have to travel in directives and change
while a node runs. A shorter value that is given in so many words still holds when that node coordinates.

**Test.** `SettingsTest.aNodeThatLeavesOutOtherOptions…`.

**Cost.** Going back to a default from a larger value needs the option, on every node. That includes a value that one voter was given by mistake. A cluster of 0.3.0 that was created with a
larger value and has since left it out gets it back at the upgrade.
