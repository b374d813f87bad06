# A restart just after a move's adoption stops the target shard

**Found** by an independent tester (a model), in 3 of 4 attempts on real hosts. It has the symptom of a shard that stayed without members in an earlier run.

**Symptom.** All hosts restarted between the commit of `ADOPT` and that of the next checkpoint. All 7 replicas of the target stayed joiners with `data_missing`,
and the only repair, a truncation, lost confirmed writes of the shard's other groups.

**Cause.** A restarted replica deleted the staged files that its vote had promised to keep. They were protected by the constructor of `GroupAdopter`, which for an
incoming group runs after the restore has ended. The transfer thread was faster. The simulator ran each poll atomically, and so never lost that race.

**Fix.** A group's catalog keeps unknown files from its creation, and only the adopter releases them. An absent group releases them once the replica is a current member.
The same tester's lead was true as well: a group that returns finds its files in old packs, which any other group's cleanup deleted. A pack now stays while it lists a file of a group that keeps its unknown files.

**Cost.** A joiner with an empty or absent group keeps some obsolete packs until it is a member.

**Tests.** `GrowthScenarioTest.survivesPowerFailureBetweenAdoptionAndItsCheckpoint`, in which the transfer thread runs within the ordering thread's poll. With a poll of the condition
every 10 ms it missed the window, and passed without the fix. `PackTest.staysForAnAdoptionUntilTheUnknownFilesAreReleased`.
