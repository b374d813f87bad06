# Leads that nobody has reproduced

Independent testers (models) found these by reading. Each still needs a run.

| where | suspicion |
| --- | --- |
| `OperatorOrders.isFulfillingOrder` | The resource monitor's order is dropped when it kills the joiner of an ordered rebuild, which then restarts unwiped. |
| `writeStoredPosition` | Each sync of the cell log also waits for the replicas' disk, so a separate log disk no longer isolates it. |
| `erasePartialCopy`, `isRetryingJoin` | An exit on a full disk may count as a crash; a slow start may raise a false `data_missing`. |
| `ResourceLimits` | Pinned and uncommitted checkpoints may exceed 3 copies of the state. 130 identities with 64 processes each exceed 8,192 descriptors. |
| a replica's heap | About 300 clients that do not read may fill it. |
| `Clients.adoptLink` | A forwarded connection may displace a client's real link. |
| `RedialLimiter` | Dials to unreachable hosts may starve other links of a runtime with many groups. |
| `client add` | From a backup during one group's outage it may skip a revocation. Its 2.5 s may be too short to ask 300 groups. It takes no lock against `init`, and needs each cell's first host bundle in `fleet`. |
| the inventory | A lower `rebuild_interval_s` may remove 3 members of every group at once. A host name may resolve to 127.0.1.1. |
| `upgrade` | A fork of the grid application that keeps the name `GridStateMachine` is replaced by the bundled one. |
