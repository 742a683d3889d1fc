# A job got a restamped record with its old time

**Found by** the tester of the clients' record.

**How it showed.** A record of time 1,000 was sent to `/v1/records?late=restamp`. The reply named the time 300,000, and the job's `visit.time()` was still 1,000.

**Cause.** A row holds its time twice if the record has a component named `time`, and restamping changed only field 0.

**Fix.** Restamping writes that column too, which may be text. The record's constructor then checks the new time, as it had checked the old one. If it refuses, the batch is a 400, since the record would fail its window at every attempt.

**Test.** `SubmissionTest`.
