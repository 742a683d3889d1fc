# A sink that was given a time wrote nothing, and looked healthy

**Found by** the tester of clients and connectors, on 0.5.0.

**How it showed.** `--from` takes a time on the source and a window on the sink. Given a time, the sink stored it as its progress and waited for that window, with no lag, also after a restart with the right one.

**Cause.** Any number was taken.

**Fix.** A window over a year ahead is refused before anything is stored. Such progress of an earlier sink stops it, with the remedy.

**Test.** `KafkaSinkTest.aTimeInPlaceOfAWindowIsRefusedAndNotStored`.
