# One faulty member got unsigned commands applied in a group that moved into its shard

Found by an independent tester (a model). Fixed.

**Symptom.** A faulty member of a move's target proposed requests with zeros as signatures to 3 correct members while the group was reserved, and cast the fourth vote
after the adoption. A forged breaker command and a point value applied, and nobody was accused.

**Cause.** A voter checked no signature of a request that "can never apply". The adoption makes such a request applicable, and voids no vote.

**Fix.** A voter checks every request of a proposal that it has not read from the client's own link, whatever its status. It remembers the digests of the last 8,192 requests
from links, since hedges repeat those. Each other check of a request that cannot apply costs the proposer's allowance for padding 2.5 ms. A debt only delays such proposals.
This is a rule of voting, so it needs no new format. It holds once at most 3 members, the hostile ones included, run 0.4.0's code. [Checks at a vote](../checks-at-a-vote.md) lists the other checks.

**Cost.** A check takes 44 to 54 µs. These are single simulated runs, with a burst of 1,000 messages and proposals only, summed over the members:

| proposers | requests in proposals that got a vote | of those, inapplicable | added checks |
| --- | --- | --- | --- |
| correct | 12,500 | 2 | 0 |
| 2 that replay and forge | 22,844 | 9,341 | 0 |

A hostile proposer that pads with requests which no voter has seen gets 400 checks a second, after a burst of at most 416: about 2% of the ordering thread. The digests take about 1 MB.

**Tried.** Only on paper: voiding all votes at an adoption changes the wormhole, and leaves each other change of a status open.

**Tests.** `AdoptionAttackTest.forgedRequestDoesNotApplyAfterAMove`, with the new hostile behaviour `late_vote`, which failed before.
`OrderingAttackTest.smallPaddingGetsItsSignaturesCheckedAtALimitedRate` has the bound.

**A fault of the first version.** It kept the digests of the last 8,192 removed requests however old they were, so `ResourceScenarioTest.heapAndDiskStopGrowingUnderSteadyLoad` failed. They now expire after 3 s.
