# A mistyped tag or kind gave no rows and no word

**Found by** the tester of a fraud team's work (a model).

**How it showed.** `top --by tag:TYPO`, `members --tag TYPO` and `links --kind TYPO` printed only a header.

**Cause.** No name is wrong to the cluster.

**Fix.** The commands say that the name is not there. The status stays 0, since the answer is right, and a program may ask before the first account is tagged.

**Tests.** `IngestTotalsIT.anEmptyAnswerNamesTheTagOrKindThatIsNotThere`.
