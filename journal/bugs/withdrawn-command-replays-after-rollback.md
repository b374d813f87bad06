# After a rollback under slow clocks, a hostile member replayed an expired command

Found by an independent tester (a model): `reproductions/core/withdrawn-command-replays-after-rollback`.

**Symptom.** Copies of all hosts' `state` were put back, with wall clocks behind an epoch that had begun after the copy. One hostile member proposed a console's request of that epoch again.
Its command, with a lifetime of 30 s, was delivered as live after 51 s, and its claim was granted.

**Cause.** A request expired only if its epoch was earlier than the group's, and the rollback's epoch preceded the withdrawn one. Two restores of one copy also began the same epoch, 1 µs after the last record.

**Fix.** Under the [revised rules](../rules-of-a-version.md), `RequestExpiry` also expires a request of a later epoch: on the direct path, in the queue, and as an order of a move. A view announces each epoch before its first batch,
so no client of the present branch names a later one. An epoch that the wall clocks do not determine begins up to 100 ms later, at random.

**Rejected.** Requiring equal epochs. A client of 0.4.0 names the shard's epoch also if a moved group has kept its own, so all its requests would expire. For such a group, an epoch up to its arrival therefore stays valid.
The first fix allowed that for every moved group, so any move reopened the replay.

**Cost.** Each request of such a client reads one more row. A request that was signed under an epoch which a move's source began after the adoption expires in the target.
If a group has kept its own epoch and moves again, the requests of 0.4.0's clients that are in flight expire early: 4 at 20 messages/s, in a tester's run. They are not applied, and later ones are. The replay was worse, so the fix stays.

**What remained.** A request of a withdrawn epoch applies again if its group is moved into a shard with another epoch, as after a truncation of that shard alone, between that epoch and the request's expiry.
Accepting only the shard's present epoch was rejected from reading: the queue does not store it, so a `replay` would expire confirmed requests of 0.4.0's clients. Two restores share an epoch once in 100,000 times.

**Tests.** `ExecutorTest.expiresRequestOfAnEpochThatARollbackHasWithdrawn`, its like in `QueueExpiryTest` and `OwnershipStateTest`, and `AgreedTimeTest.twoRestoresOfOneCopyUnderSlowClocksBeginDifferentEpochs`.
`ExecutorTest.appliesRequestOfTheShardsEpochFromBeforeTheGroupsArrival` guards the old clients.
`expiresRequestOfAWithdrawnEpochAfterAMove` covers a plain move, and `expiresRequestOfAWithdrawnEpochAfterAMoveIntoAShardOfAnotherEpoch` failed until the change below.

**Closed** by [random branch ids](../branch-ids.md). Clients of 0.4.0 can no longer connect, so a request must name exactly its group's epoch.
