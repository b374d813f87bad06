# `serve` refused a newly assigned substation for up to 10 s

Found by an independent tester (a model), from reading. Reproduced with a scripted shard.

**Symptom.** After `client add --substation S --groups G`, requests for that substation got 409, "not provisioned".

**Cause.** `serve` reads the assignments every 10 s, and until then asked the default group.

**Fix.** At that refusal it asks the cells at once, and repeats the call if they name another group. The refused message has had no effect.

**Cost.** The 409 for a substation that is really unknown waits for that fetch: at most one starts every 500 ms, and it takes up to 2 s if a cell is silent.

**Test.** `AssignedSubstationTest.httpFindsASubstationThatHasJustBeenAssigned`.
