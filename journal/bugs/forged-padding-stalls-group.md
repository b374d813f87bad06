# Committed padding outran the members' fetches

Found by an independent tester (a model). Fixed.

**Symptom.** Two members showed padded proposals to only two correct voters. The other three could fetch just 32 MiB/s, fell behind, and up to 265 of 300 messages were late.

**Cause.** One request that stayed early kept a proposal from being obsolete, and the padding beside it was free.

**Fix.** A voter checks a sample of the padding before it votes, as in [forged-obsolete-proposals-are-free](forged-obsolete-proposals-are-free.md), whose test has this case.

**Tried.** Charging unanswered bytes to the proposer bounded the rate, but its first burst still made 91 of 300 messages late, and it could be turned against correct members.
Exempting fetches from their budget was rejected: credit from small batches would then pay for fetches of large ones.

Validly signed padding is [limited in its rate](replayed-padding-stalls-group.md).
