# A second rotation of the control key could cut a host off

**Found by** an independent reviewer (a model), from reading.

**How it showed.** A host that had missed the end of a rotation held the keys K1 and K0, and the others only K1. Given K2 first, it kept K2 and K0, and shared no key with them.

**Cause.** A host kept two keys, and cannot know whether the others have ended the last rotation, or never begun it.

**Fix.** It keeps the new key, the previous one and the oldest. Datagrams of 0.4.0 already allow 3 tags, so the wire is unchanged.

**Cost.** 16 more bytes for each frame in that state, with which a full frame is fragmented over IPv6. A host of 0.4.0 cannot read a key file with three keys.
A third unfinished rotation drops the second-oldest key, which cuts the host off only if the others have exactly that one, and only until they get a later one.

**Test.** `ActiveKeysTest.secondRotationKeepsBothKeysOfAnUnfinishedOne`, which failed before.
