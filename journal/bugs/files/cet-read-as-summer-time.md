# Times that end in CET or EET were stored an hour early

**Found by** the tester of clients and connectors (a model).

**How it showed.** `2024-10-27 02:30:00 CET` was stored as `02:30:00 CEST` is, and so was every summer time of Algiers. `+0100 Europe/Berlin` lost its offset. The status was 0.

**Cause.** To Java, `CET`, `EET`, `WET` and `MET` are regions with summer time, so they never reached our rule for abbreviations. And a zone's name replaced an offset before it.

**Fix.** Where such a region is on summer time, the name is read as an abbreviation of `--zone`, or its row is refused. In winter both readings agree, so those files need no option, as before. A name after an offset is dropped.

**Test.** `TimeColumnTest.aTimeThatNamesItsOffset…`, of which seven cases failed before their fixes.

**Cost.** A file that writes `CET` all summer for Berlin's clock needs that `--zone`, or its summer rows are refused. My first form then read them as +01:00, an hour later than 0.3.0 did, which the tester of
this fix noticed. The winter's offset is now taken only where `--zone` can have it at that time.

**Left as it is.** A local time with no mark in the hour that comes twice counts as the first, which the manual now says. The file does not hold the answer. Refusing those rows would lose their links for good,
where this puts some an hour early.
