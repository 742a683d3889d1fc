# A starting node answered a read of a store with a 500

**Found by** the tester of the core (a model), in a user's job under faults. Storing the settings had caused it.

**How it showed.** Every restart gave dozens of 500s for `GET /v1/stores/NAME/entry`, which clients do not retry.

**Cause.** That call's parameters depend on the job, which a node now learns from the voters. They are checked outside the code that turns the engine's refusals into replies.

**Fix.** `Exchange.orFail`, which every call passes, knows those refusals.

**Test.** `BeforeTheSettingsTest.noCallIsAnInternalError` tries every route.
