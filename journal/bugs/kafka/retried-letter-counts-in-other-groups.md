# A letter that was tried again counted in every group of the topic

**Found by** a tester of the clients and connectors, which was a model.

**How it showed.** One topic fed a source of links and one of tags. A denied link's letter was tried again, and the source of tags took it for a new record, which tagged a cleared account again.

**Cause.** A letter did not name the group that had rejected its record.

**Fix.** It has `windlass-group`, and other groups pass it over. Giving it a letter of their own was rejected: groups share the topic of letters, so trying that one again would bring the record back to the first group.

**Test.** `RetriedLettersTest.anotherGroupPassesALetterOver`.

**Cost.** A renamed group passes over the letters of its old name, unless that header is removed. Letters of 0.7.0 name no group, so only a source of tags can tell them.
