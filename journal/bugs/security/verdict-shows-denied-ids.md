# A key's verdict showed denied ids to the role `ingest`

**Found by** the tester of the operator's tools (a model), before the call's release.

**How it showed.** A token that may not read the deny-list asked `GET /v1/keys/KEY/verdict` about another sender's key, and got a denied card's id.

**Cause.** The call returned the stored note as text.

**Fix.** It gives digests, as `/v1/removals` does. A caller can still test a guess, as it can by sending a link.

**Test.** `IngestAgainIT.aVerdictShowsNoDeniedId`.
