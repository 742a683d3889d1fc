# A corrected file closed windows days past the present

**Found by** the tester of clients.

**How it showed.** One row was four days ahead, and its feed was retracted with an open end. `ingest --late restamp` of the corrected file closed six days past today. Live links were late, and `go-live` was refused.

**Cause.** The command closed the restamped rows' window without asking `Horizon`. [The first guard](restamp-follows-a-stray.md) looked only at the distance from the first open window.

**Fix.** `Horizon` decides that too. While the present is open, such rows wait for their time, and the command says so and exits with 3.

**What did not do.** That alone missed a backfill that had closed the present's own window, as the tester of this fix showed. Rows past the present now also wait if their window is not one of the first two open ones.

**Tests.** `RestampAheadIT`.
