# A forged backup can stop its whole shard

This entry is about forged rows. [A later one](kh4-forged-backup-stops-shard.md) covers a forged structure of the files.

**Found by.** A reviewer (a model) suspected it from the source. A unit test reproduced the exception.

**Cause.** Someone who can write a backup's directory replaces a row of the replica's own, such as the origin, and recomputes the digests. Members vote once
the files match their digests. They decode the rows only after the commit, and treat a malformed row as local damage, so each exits, and again after each restart.

**Fix.** Before it sends a file, `restore` decodes the replica's own rows and compares those that refer to each other: sessions and replies, stream headers and pages.
The application's rows are not read, since they can only fail its calls. Their blocks, the filters and the manifest's sizes are thus checked only against the digests.

**Rejected.** Catching the exception at the adoption misses the rows that are decoded later. A signature on the index would need a key that survives the loss of the deployment.

**Test.** `AdoptionTest.runsOnEveryForgedStateThatIsNotRefused` changes one row in each of 1,000 states, and adopts and uses each that passes. Its states have no outbox or timer.
