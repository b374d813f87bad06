# A hostile proposer can fill the backlog that is reserved for commands (fixed)

**Found by.** A developer (a model) suspected it from the source of [the LSM store](../lsm-switch.md). 

**How it would show.** Compaction is 32 MiB behind, so only commands and roster updates should be ordered. A hostile member adds other clients' updates to a proposal with a command.
At 64 MiB commands wait too, until further steps commit.

**Cause.** `ProposalVoter.isAdmitted` admits a whole proposal for one command, since the earlier requests of that session must pass with it.

**Test.** `CompactionScenarioTest.commandAdmitsNoUpdateOfAnotherClientWhileThrottled` shows one such proposal, not the delay of commands.

**Fix.** A voter now checks each request of a proposal against its group's backpressure. A command lets only the requests of its own client pass with it,
and a correct proposer selects by the same rule. Before, a correct proposer also put every due request into a batch with one command.
