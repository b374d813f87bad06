# A host did not start between the two copies of `key rotate --host`

**Found by** an independent tester (a model).

**How it showed.** It had the new `wormhole.key` and the old `placement`, and `start` exited with 2.

**Cause.** The start required the bundle's key to be in the placement. A running host kept its active key in that case.

**Fix.** The start also takes the active key, if the placement names that one. The manual gives the order of the copies: with the new placement alone, no key on
the host is valid.

**Cost.** None.

**Test.** `ActiveKeysTest.startsWithItsActiveKeyUntilThePlacementNamesTheNewOne`.
