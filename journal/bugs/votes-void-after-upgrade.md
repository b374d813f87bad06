# After an upgrade, votes were void until the first checkpoint

**Found by.** A developer (a model), by reading, while adding the [log truncation](../log-truncation.md). Reproduced on a replica's core.

**How it showed.** A member that had restored the checkpoint of an upgrade voted with `checkpointIndex=0`, which its wormhole ignores. The first view
usually falls in a later 10 s period, and so causes a checkpoint that ends this. Otherwise no batch commits until a later view does.

**Cause.** `Voter` learned the checkpoint only from the entry that commits it, and an upgraded log has none.

**Fix.** It starts from the checkpoint of the welcome.

**Test.** `DeliveryTest.votesNameTheRestoredCheckpoint`.
