# Links of the present were `future` with two slow clocks and one voter down

**Found by** the tester of recorded runs (a model).

**How it showed.** Two of five voters were 30 s behind, with windows of 2 s. Once one of the other three was killed, every link was rejected as `future`.

**Cause.** The verdict went by the lower median of the voters that were heard. Closing takes the silent clocks to be behind, which is its safe side. `future` needs the other side.

**Fix.** It goes by the median that all voters would have if the silent ones were ahead.

**Test.** `ClockJumpTest.twoSlowClocksAmongTheFourVoters…`.

**Cost.** While voters are silent, a fast clock can let links further ahead be accepted. They close nothing.
