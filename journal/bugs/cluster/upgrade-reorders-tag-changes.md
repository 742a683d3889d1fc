# During an upgrade, a later change of a tag took effect first

**Found by** the tester of the operator's tools (a model), in two of two upgrades under load.

**How it showed.** An upgraded node took a tag's `add`, and was killed. A node of 0.5.0 gave the later `remove` an earlier window, so the account kept the tag for good.

**Cause.** This release dates a change by the present window, and 0.5.0 by the first open one, whatever came before. A retraction could be overtaken likewise, if it was taken while the last old node was down.

**Fix.** Until the upgrade is over, a change of tags gets the first open window, and a retraction that needs a later one gets a 503. It is over once each node has confirmed that while running this release.
To have started with it once is not enough, since a node may go back after a trial.

**Tests.** `DatingTest.duringAnUpgrade…` and `NodeSettingsTest.anUpgradeLastsWhile…`.

**Cost.** A node that stays down keeps the upgrade open until it is back, replaced or retired.
