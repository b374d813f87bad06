# A group that waited for a rebuild closed a console's links to its whole shard

Found by an independent tester (a model). Fixed.

**Symptom.** With 3 waiting groups in its bundle, a console's commands to a running group took up to 9 s, and many expired.

**Cause.** Each refused hello cost 51 tokens of the key's channel budget, and [an empty budget closed the link](reconnecting-streams-never-recover.md). A redirection after a move cost as much.

**Fix.** A hello with a genuine credential costs one token, whether or not it is admitted. Forged ones have their own budget, which still closes the link.

**Tried.** Removing the penalty altogether failed `HostileClientLinksTest.closesTheLinkAfterFewForgedHellos`.

**Cost.** A signature check for each hello of a waiting group, at most 50 a second for each key.

**Test.** `SharedLinksTest.redialsOfARefusedGroupDoNotAffectOtherGroups`. Only the tester's script covers the replica's call of `markGenuineHello`.
