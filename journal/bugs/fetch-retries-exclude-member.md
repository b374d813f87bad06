# A lagging member's fetches got it excluded for flooding

**Found by.** The developers (models), in [a saturated cell](saturated-cell-excludes-correct-members.md). Reproduced in the simulator, and fixed.

**Cause.** A member retried each of up to 4,096 missing batches at all peers every 500 ms: 8,000 fetches a second for a peer that serves 3,200.
A peer granted 2 fetches for each commit, and at most 4,096, and charged the rest as waste. It then read the link at 125 frames a second, and at 6 after 3 s.
So the member got no further batch, and no answer that a batch was released. Even without a retry, a long backlog could exceed the credit once the commits had ended.

**Fix.** Both sides now count the same thing.

- The first copy of a committed batch for a peer is never waste.
- `FetchWindow` has a token for every other fetch: 512 for each peer, 50 more a second, and one for 4 commits. It also keeps to the rate at which the peer serves small batches.
- With over 256 missing batches, only the oldest is retried at all peers.

**Cost.** A hostile member gets 3 free fetches for each commit, where it had 2. A fetched batch takes one more map entry while it is kept.

**Tried.** With tokens alone, a member that had lost answers in a partition fetched 50 batches a second: each retry took a token for every peer.

**Test.** The three tests of `LaggingMemberScenarioTest`, each of which ended with the exclusion before.
