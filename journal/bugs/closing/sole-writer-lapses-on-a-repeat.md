# A repeat that added nothing let a sole writer lapse

**Found by** the tester of the clients (a model), with `sole-writer-lapses-on-a-repeat.py`.

**How it showed.** While a sole writer was down, an old batch was repeated under its key. The writer was forgotten, and its link was `late`.

**Cause.** The node that took the call inferred another sender from any verdict that accepts links.

**Fix.** A verdict says whether it is repeated. Having the key's owner note the sender was the other way, but during an upgrade it would take a sole writer's own batches for plain ones.
If the first reply is lost between nodes, that batch counts for nobody, which only makes windows wait for the next.

**Test.** `WriterTest.aRepeatThatAddsNothingLetsNoSoleWriterLapse`.
