# The waits of several outages added up to 118 s

**Found by** a tester of durability (a model), on three real nodes that took two links a second.

**How it showed.** One sender's clock was 3 s fast. After three outages of 33 to 42 s, with 20 s of service after each, windows were published 107 and 118 s after their end. With that clock right it was 57 s.
Their `retry_wait_ms` said 3 or 4 s, although they had stayed open through two spells of service.

**Cause.** A batch that is early, late or invalid [may head a queue of any age](late-behind-batches-without-an-age.md), so windows wait for as long as the arrears. Such batches also kept the arrears alive, and each outage added to them.
The waits for `retry_wait_ms` lived in the coordinator's memory, so each new one began at zero.

**Fix.** Batches that are at most 6.25 s ahead keep only the longest outage's allowance alive. A real queue cannot look like that through two outages, since each makes its batches that much older.
The waits are saved with the lease.

**My first fix went further, and made a link late.** It did the same for late and invalid batches. A second tester (a model) put a punctual link behind a queue of late batches, through two outages of 22 s, and 0.7.0 had accepted that link.
Such a queue sends the nodes the same requests at the same moments as a sender that is always late and has no queue. No rule can serve both, and [the link wins](../../decisions/closing/the-link-wins.md), so for those the outages add up again.

| Weighed | Against it |
|---|---|
| Only the latest outage counts | A handover of 0.3 s would wipe out the 30 s before it. |
| A fixed limit, such as 28 s | After one outage of minutes, a few seconds of invalid batches would make the links behind them late. |
| Ignore a clock that was just as fast before the outage | It adds a case and a field to the reports, and does nothing for a sender that is always late. |
| The sum, but only up to half the bound | A third outage brings the late link back. |
| Let any overdue batch bring the sum back | Every client that retries sends one after each outage. |

**Test.** `BeyondTheBoundTest.theWaitsBesideAClock…` had 106 s before. `aWindowKeepsItsWaitForRetries…` is for the figure, and `aLinkMayBeQueuedBehind…` and `outagesAddUpForAQueue…` guard the other side.

**What is left.** Beside a sender that is always late, invalid or far ahead, the waits still add up (`norDoThoseBeside…`). And a window that waits for one outage's length can meet the next, so two of over about 40 s each can pass 90 s beside any fast clock.
On real nodes the tester's script gave 81 s after outages of 34 to 36 s. On busier cores they took 39 to 42 s, and it failed with just over 90 s.

**Cost.** The lease has three more numbers and up to 128 waits, in directory format 9.
