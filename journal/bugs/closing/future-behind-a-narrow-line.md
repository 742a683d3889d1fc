# A link was `future` while the coordinator's line was narrow

**How it showed.** `scripts/check-cuts` failed `TRUE_REASONS` once, four seconds after the coordinator had been narrowed to 500 kbit/s. The link lay 1.6 s inside the allowed windows.

**Cause,** read from the code. The voters' clocks reach a node through two messages, a report and a directive, and each delay makes the time too early. `SteadyClock` doubts a step of a second. But a queue
on a narrow line grows by less than that from one message to the next, so every step was believed.

**Fix.** `LatestTime` follows an earlier time by only a second in 50. `LatestTimeTest` has a delay that creeps to 3 s. The run on real nodes was not repeated.

**What we were looking for,** and did not find: a superstep had once waited 31 s for a healthy node after such a narrowing had healed. Five narrowings with a cut soon after each brought no such wait. The
logs of that run show no broken link, which speaks against a lost connection for data, since that is reported after 9 s. A loop that has run for 5 s saves itself, and its status still says "in superstep" then, so a ledger
that could not be written is the next suspect.
