# The waits of several outages added up to 118 s

**Found by** a tester of durability (a model), on three real nodes that took two links a second.

**How it showed.** One sender's clock was 3 s fast. After three outages of 33 to 42 s, with 20 s of service after each, windows were published 107 and 118 s after their end. With that clock right it was 57 s.
Their `retry_wait_ms` said 3 or 4 s, although they had stayed open through two spells of service.

**Cause.** A batch that is early, late or invalid [may head a queue of any age](late-behind-batches-without-an-age.md), so windows wait for as long as the arrears. Such batches also kept the arrears alive, and each outage added to them.
The waits for `retry_wait_ms` lived in the coordinator's memory, so each new one began at zero.

**Fix.** Outages add up for such a queue only while some client is seen to be behind, with no pause of over a grace and 6.25 s. Otherwise it gets the longest of them. A queue that shows its age still gets the sum.
The waits are saved with the lease.

| Weighed | Against it |
|---|---|
| Only the latest outage counts | A handover of 0.3 s would wipe out the 30 s before it. |
| A fixed limit, such as 28 s | After one outage of minutes, a few seconds of invalid batches would make the links behind them late. |
| Ignore a clock that was just as fast before the outage | It adds a case and a field to the reports, and does nothing for a sender that is always late. |
| Let any overdue batch bring the sum back | Every client that retries sends one after each outage. |

**Test.** `BeyondTheBoundTest.theWaitsForAQueueThatNeverShowsItself…` had 106 s before. `aWindowKeepsItsWaitForRetries…` is for the figure, and `theyDoForAQueue…` guards the other side.

**Cost.** A link can now be late in one more case, which no node can tell from the sender above: its queue shows no age for over 11 s up to a second outage, and again after that, and is further behind than the longer outage.
A window that waits for one outage's length can still meet the next outage, so two of over about 40 s each can pass 90 s beside such a sender.
The lease has three more numbers and up to 128 waits, in directory format 9.
