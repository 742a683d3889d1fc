# Links that came while 0.5.0 ran without its rules missed their expiry

**Found by** a tester of the fixes (a model), as a lead.

**How it showed.** Expiry was on, then off under 0.5.0, and on again after the upgrade. A link of the pause did not go at its age.

**Cause.** 0.5.0 noted no input while it had no rule. The job took its last note for the last input, and the time since then for empty.

**Fix.** The job marks the notes that it can trust. Its first pass after others assumes input up to then.

**Cost.** An upgraded cluster that is idle makes expiries that find nothing, for as long as its longest age.

**Test.** `UpgradedExpiryTest`, which sets the state that 0.5.0 leaves. It also asks for a pass after the upgrade. A real cluster has none until its next input, as a tester showed with that release's programs. So the link waits for that, like any change of the rules.
