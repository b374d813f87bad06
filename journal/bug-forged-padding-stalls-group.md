# Committed padding outran the members' fetches

Found by an independent tester (a model). Fixed.

**Symptom.** Two members showed padded proposals to only two correct voters. The other three could fetch just 32 MiB/s, fell behind, and up to 265 of 300 messages were late.

**Cause.** One request that stayed early kept a proposal from being obsolete, and the padding beside it was free.

**Fix.** Every member charges the unanswered bytes of a batch as it applies it, as in [forged-obsolete-proposals-are-free](bug-forged-obsolete-proposals-are-free.md), whose test has this case.
A first version charged them at the vote, and missed the batches that others had committed by then.
At the plain price and with a credit of 16 MiB, the first burst still made 91 of 300 messages late, so committed padding costs 16 times as much.
Exempting fetches from their budget was rejected: credit from small batches would then pay for fetches of large ones.
