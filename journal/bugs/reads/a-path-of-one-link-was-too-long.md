# A path of one link was called too long

**Found by** reading the code, and shown by a tester, which was a model, in 0.7.0.

**How it showed.** Two accounts were first joined by a chain of 40,000 links, and later by one of their own. After the chain's middle link was retracted, their path had `"links": null`.

**Cause.** The reader stops after 10,000 hooks, and looked for another path only if one of those had lost its link.

**Fix.** Once the cluster has had a retraction, it always looks. If that search gives up and the hooks are known to be broken, the reply is the 503, unless the search has shown that no path has 10,000 links or fewer.

**Tests.** `PathsAfterRemovalsTest.aPathIsNotTooLongIfItsLostLinkLiesBeyondThoseThatWereFetched`, and `aLongChainIsStillCalledTooLongAfterARemovalElsewhere`.

**Cost.** Such a reply now takes a search of up to 10,000 rounds. If the search runs out of accounts and the fetched hooks are whole, the reply is still null: the path that was found is too long, and nothing more is known.
