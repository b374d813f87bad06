# A host with an earlier deployment's roster files stored no revocation

**Found by** an independent tester (a model), on real hosts. The script of this name is in `reproductions/operator`.

**How it showed.** A new deployment's bundles were copied over those of one that had rotated its authority's key. A later revocation took effect, but after a format and a restore the revoked console commanded a breaker.

**Cause.** `RosterStore.addUpdates` compared new updates with all files in `roster/`, whoever had signed them. The old files made the new administrator look revoked. A client's higher generation in them would have hidden that client's update too.

**Fix.** It ignores files whose credential none of this deployment's authority keys has issued, as the reader for the replicas already did.

**Cost.** One verification for each distinct signer's credential, when a replica's file changes. Verifying every file would let a hostile replica use the host's CPU.

**Test.** `RosterStoreTest.filesOfAnotherDeploymentSuppressNoUpdate`, which failed before for both entries.
