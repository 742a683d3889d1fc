# A repeated retraction denied an account that had been allowed again

**Found by** a fixer (a model), from the code, and then shown on three nodes.

**How it showed.**

| Request | Result |
|---|---|
| The key of a finished retraction again, with `"deny": true` or `retract --deny`, after the account was allowed | The first reply, and the account was denied again. |
| One key on three nodes at once, each with another account | One 202 and two 422s, and all three accounts denied. |

**Cause.** A key did not tell whether its first request had `deny`, so every repeat denied, to be sure. The command denied before it had shown its key to anybody.
And the key was only looked at before the denial, and taken 6 s later.

**Fix.**

- `deny` is part of the request's fingerprint, through the unused second key of each account's row. So it lasts through restores, with no new field. A repeat denies nothing, and `deny` under the key of a request without it is a 422.
- The stored orders admit one set of accounts for each key. A call looks at the key again once its order is stored.
- The command asks `GET /v1/keys/KEY/retraction` first. For a repeat it only prints the retraction, and names the accounts that are not denied.
- The console looks at the list before it says that an account is denied.

A first call that was interrupted before its retraction is still completed by its repeat, denial included.

| Ruled out on paper | Why |
|---|---|
| Only leave out the denial of a repeat | `deny` under a plain request's key would get a 202 and deny nothing. |
| Refuse a repeat whose account is not denied | One key is promised one reply. |
| Take the key before the denial | A node that dies in between blocks it for an hour, and the console's next order has the same key and perhaps another reason. |
| Let the command make the one call | Ctrl-C would no longer stop it, `--link` does not go with `deny`, and its keys from 0.5.0 would get a 422. |

**What is left.** If a request without `deny` takes the key during the 6 s, the accounts stay denied, and the 422 says so. The command still denies again through a node of 0.5.0, which cannot be asked.

**Tests.** `RetractingTest.aRepeatDeniesNothing…`, `denyUnderTheKey…`, `aKeyThatIsOwed…` and `aCallThatIsOvertaken…`, `IngestAfterRetractionIT.aRepeatedCommandDeniesNothing…`
and `InterruptedConsoleIT.aCallThatArrivesAfterItsTwin…`.
