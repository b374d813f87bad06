# The repeat of an interrupted `client add` did not send the substation's group

**Found by** an independent tester (a model).

**How it showed.** It exited with 0 and the bundle worked, but consoles looked for the substation in another group, and missed its alarms.

**Cause.** A placement is stored before it is sent, and later commands took the stored one for the cell's.

**Fix.** `Provisioner.connect` compares the two, and sends added groups and substations, addresses and authority keys that the cell lacks. No marker file is
needed. It leaves a move's steps to `group move`. It never sends a wormhole's new key, which would lock that host out: `group add`, [`group move`](move-publishes-wormhole-key.md) and `key rotate --authority`
now refuse until the operator has copied it.

**Cost.** The next command after an interruption waits up to 60 s for the shards.

**Test.** `OutdatedDirectoryIT.repeatedAdditionOfASubstationSendsItsAssignment` and `noCommandPublishesAWormholeKeyBeforeItsHostHasIt`.
