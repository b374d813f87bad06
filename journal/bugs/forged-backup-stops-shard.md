# A forged backup can stop its whole shard (open)

**Found by.** A reviewer (a model) suspected it from the source. A unit test reproduced the exception; the rest follows from the source.

**How it shows.** Someone who can write a backup's directory replaces a row of the replica's own, such as the origin, and recomputes the digests. The administrator
restores it without `--digest`. Every replica throws while it applies the committed `ADOPT` record, and again after each restart. The shard's other groups stop too.

**Cause.** Members vote once the files match their digests. They decode the rows only after the commit, and treat a malformed row as local damage.

**Options, not built.** Catching the exception at the adoption misses the rows that are decoded later, such as sessions and streams. Decoding all of them before the
vote needs a checker for each section. A signature on the index would need a key that survives the loss of the deployment.

**Test.** `AdoptionTest.malformedOriginRowDoesNotEndTheReplica` is expected to fail.
