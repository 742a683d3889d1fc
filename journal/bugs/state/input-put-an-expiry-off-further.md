# An expiry that was put off waited for the next period if links came meanwhile

**Found by** a second reader (a model) of a random load's report of a missing expiry, by reading. The report itself had another cause, as far as it could be repeated.

**How it showed.** Eight expiries were waiting, so the next was put off. Once they were done it was made at once in an idle cluster, and up to a period later in one with input. No link was lost or kept for good.

**Cause.** [The fix for quiet times](expiry-off-schedule-after-quiet.md) let input mark all overdue periods as done. It took one that was put off for one that was left out.

**Fix.** Input marks nothing while an expiry is put off.

**Test.** `ExpiryTest.oneThatWasPutOff…`, whose case without input passed before too. A real node under 2.4 million links made expiries only at the period's multiples before, and now also as soon as the others are done.

## The report

The load's options were lost, all but its seed, 7105. So the first run cannot be judged again. One of six guesses gave the same message, for windows 65 and 66.
All links had expired by 5.9 s, so the periods at 6.14 and 6.45 s were rightly left out. Links came again at 6.5 s, and the next period, at 6.75 s, had its expiry.
The judge wanted the two made up for at once, which is the bug of quiet times. They could have removed nothing. Seed 8103 showed the same.
A judge that counts left-out periods as done, and now also fails an expiry that is off schedule, passes both records.
