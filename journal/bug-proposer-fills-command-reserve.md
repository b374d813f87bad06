# A hostile proposer can fill the backlog that is reserved for commands (open)

**Found by.** A developer (a model) suspected it from the source of [the LSM store](lsm-switch.md). 

**How it would show.** Compaction is 32 MiB behind, so only commands and roster updates should be ordered. A hostile member adds other clients' updates to a proposal with a command.
At 64 MiB commands wait too, until further steps commit.

**Cause.** `ProposalVoter.isAdmitted` admits a whole proposal for one command, since the earlier requests of that session must pass with it.

**Test.** `CompactionScenarioTest.commandAdmitsNoUpdateOfAnotherClientWhileThrottled` is expected to fail. It shows one such proposal, not the delay of commands.
