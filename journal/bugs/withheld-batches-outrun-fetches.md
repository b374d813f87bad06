# Two proposers withheld large batches faster than the other members could fetch them

Suspected by an independent tester (a model), and reproduced in the simulator. Fixed.

**Symptom.** Two hostile proposers sent batches of 250 KiB, signed by an accomplice console, to only 2 correct members. Other clients' messages took up to 1.8 s,
and 3.4 s with 8 consoles. It made no difference whether the requests stayed early or applied.

**Cause.** A console may send 64 MiB/s through each proposer, and a member serves 32 MiB/s to a peer. The other 3 correct members fell behind, and a client needs 3 replies.

**Fix.** A voter measures the rate at which each member fetches a proposer's large batches from it. While 3 members exceed 4 MiB/s, at least one of them is correct, and
that proposer's large batches wait for its vote. Nobody is accused. The slowest message then took 48 ms, with 8 consoles and with fixed or rotating recipients.

**Tried and failed.** Charging each of the last 8 batches once 3 members had fetched it. That passed with one console, and took 1.5 s with 8: members that lag fetch older batches, each from another source.

**Cost.** If a correct member keeps fetching a correct proposer's large batches, and 2 hostile members fetch them too, those batches are slowed to about 4 MiB/s for each voter that is asked.

**Test.** `WithheldBatchScenarioTest.largeBatchesThatTwoProposersWithholdDelayNobody`, which failed before.

**Not reproduced.** The same reader suspected that a client with conflicting bodies uses up correct proposers' allowance for padding. With 1 and 4 such consoles, other clients' messages took at
most 14 ms. `conflictingBodiesDelayNoOtherClient` keeps that case.
