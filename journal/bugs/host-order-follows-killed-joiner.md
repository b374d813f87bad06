# A host's order was dropped when it killed the joiner of an ordered rebuild

**Found by.** An independent tester (a model), by reading. Reproduced in the wormhole's test cell.

**How it showed.** The resource monitor, or the repair of a deleted directory, ordered a rebuild for the joiner of an ordered rebuild.
No rebuild began, so that joiner restarted on its directory.

**Cause.** A [repeated order](d12-repeated-order-wipes-successor.md) follows the rebuild that is under way, and the host's order looked like one.

**Fix.** The host names the endpoint whose directory must go. Its order follows a rebuild only if that is the predecessor's.

**Test.** `RebuildTest.hostsOrderWipesTheJoinerOfAnOrderedRebuild`.
