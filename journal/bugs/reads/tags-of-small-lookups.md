# One `lookup-each` ended a node

**Found by** the tester of stress (a model).

**How it showed.** 100,000 queries over 10,000 windows, in a ring with 32 tags, ended a node of 1g.

**Cause.** A group of up to 16 accounts got a tree map of tags for each, which nothing counted, and the call kept them all until its reply.

**Fix.** Counts stay packed until they are read (`TagCounts`), also in rankings. The accounts of one ring in a group share them, and the call counts them.

**Test.** `LimitsTogetherIT.accountsWithAllTags…`.
