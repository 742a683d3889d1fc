# Opening the console retracted an account that had been allowed again

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** A tab was closed while Retract and deny waited for the denial. A colleague allowed the account. The next visit denied and retracted it without a question.

**Cause.** A stored order asked whether its account was still denied only after its first stage, in which it spends nearly all its time.

**Fix.** A page that takes up another's order goes on only if the account is denied. Otherwise the order stops and asks. For its first five seconds it waits instead, or a second tab would stop an order that the first is just beginning.

**Test.** `InterruptedConsoleIT.aLaterVisitLeavesAnAccountThatWasAllowedAgain`.

**The confirming page did the same,** as the tester of the next fixes found. Its node was killed after the denial, a colleague allowed the account, and the page repeated its call once the node was back.
Now only the first call of a confirmation may deny, and the five seconds are gone. So a call that fails before its denial needs **Finish it**. The test is `aCallWithoutAReplyIsNotRepeated…`.
