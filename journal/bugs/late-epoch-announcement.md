# Replicas that survived a cold start learned its epoch late

**Found by.** The simulator, in seed 73468 with `--restore`. An independent tester (a model) traced it.

**How it showed.** A batch committed with the new epoch's timestamp 75 ms before any view carried that epoch. Until then the replicas applied the old epoch's requests, and expired the new one's.

**Cause.** The record of a cold start committed no view, on the assumption that a cold start ends the replicas. Restarts and a partition can leave fewer than 4 voters while 4 replicas run.

**Fix.** If 4 replicas of a shard may have survived, the coordinator writes another type of `BeginEpoch`, which commits a view in every shard at once. A [forced start](truncation-reuses-command-numbers.md) uses it too.

**Rejected.** Deciding that when the record applies would give a stored log of 0.4.0 other indexes at its replay, and would split wormholes of two releases.

**Cost.** A wormhole of 0.4.0 cannot decode the new type. If such a cold start happens while only some hosts are upgraded, the others stop until they are.

**Test.** `AgreedTimeTest.coldStartAnnouncesItsEpochAtOnceToAQuorumThatSurvivesIt`.
