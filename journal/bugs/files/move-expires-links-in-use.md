# A move expired links that were in use

**Found by** the tester of the operator's tools (a model).

**How it showed.** Two customers used one device daily for 40 days, under `--expire '*=10d' --cap device:=2`. After an export and a load with the same settings, both were alone and a stranger had their place.

**Cause.** An export has only a link's first and last sighting, and the new cluster made its expiries in the windows between.

**Fix.** A load begins with a row of input that holds expiries back until the export's last window. See [the decision](../../decisions/files/loading-what-links-cannot-tell.md).

**The same mistake elsewhere.** An id stays full after the links that filled it are gone. The new cluster never saw those, so the id's later links joined rings. An export now lists the full ids.

**Test.** `MoveIT.theSameSettingsGiveTheSameRingsAndTags`, and `ExportTest.aLoadGives…` for the full ids.

**Cost.** Export format 2, and new types of row in the input.
