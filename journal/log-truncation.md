# An operator can give up what no disk has

## Problem

A group halts at a batch that nobody supplies, and within the fault bounds it must. A [forced start](bugs/forced-start-missing-batch.md) and a
[restore](bugs/restore-hot-backup.md) both promised a way on, and had none.

## Decisions

The rejected options were rejected by argument, unless a test is named.

| question | rejected | chosen |
| --- | --- | --- |
| Who says where the data ends? | The wormhole reads the directories: that puts a parser of hostile files into the trusted process, and a replica can show data and still withhold it. | Joiners, which verify each entry by digest as they always do. |
| How many reports? | The third highest, which 2 hostile slots cannot move. But the attacker has the ordinary network, and can cut off the one correct holder: `partitionedReplicaWithTheOnlyCopyPreventsTheTruncation`. | The same report from every running slot. |
| A slot that disagrees? | Ignore it after a timeout: a hostile one and a correct one that is cut off look the same. | The command names it, and the operator stops its host or repairs its network. |
| Where are the reports? | In the coordinator's memory. | In the cell log, so any host can show them, and the order is checked again when it is applied. They outlast a join timeout: with a short T_D the reports of 7 joiners might never coincide. |
| A missing checkpoint? | Truncate to the one before: that loses entries that the batches can compute again. | Restore the one before, and leave the log alone. Only a missing entry truncates. |
| An older copy than the retained entries? | Refuse: a copy of many groups takes longer than two checkpoints. Ask the replicas which roots they have: a hostile answer would discard the log for nothing. | The cell remembers 32 roots, and the joiners try them in turn. |
| The empty state as a fallback? | Always: a group whose disks are not mounted would be emptied. | Only while the log is retained from its first entry. |

## Traps

- Indexes repeat after a truncation, and votes name their void by its index. A late vote of the old branch would have raised the coordinator's
  tally above every new vote. The number of a void now adds the count of truncated entries.
- A replica learns from a log entry which checkpoint its votes name. If that entry is discarded, it is committed again.
- A restore frees all other nodes. A host that returns during the search may hold the last checkpoint, so any host's start ends the search.
- A kept command may have lost its claim, so a truncation [begins an epoch](bugs/truncation-grants-claim-twice.md).
- A replay changes the application at the last checkpoint without an entry, so the checkpoint before it cannot be replayed through that point. It counts as one without entries.

## Cost

2.6 KB more in a snapshot for each group, and no message while nothing is missing. A hostile replica can delay the recovery until its host is stopped.

## The simulator

The checkers accept a truncation only at an index that an order was told, and then withdraw exactly the later executions. An incarnation from before it is checked against a copy of the
withdrawn log, and a gap after an older checkpoint is legal only from the order to the next truncation or quorum. A tester (a model) found that the first
version skipped those incarnations, allowed the gap for ever, and had raised the tests' 60 s for a quorum. The system passed the restored checks unchanged.

The fault is not among the
random run's kinds: together with those it can destroy every copy, and the run could then require nothing. It has its own seeded test,
`faultsDuringTheRecoveryLoseNothingElse`. Seeds 1 to 120 passed.

## Rules in detail

The cell log's quorum and a batch's voters are different hosts, so beyond the fault bounds a log can name data that no disk has.
A shard waits for it. Only an [operator's order](../docs/tasks/runbooks.md#missing-data) changes that, one step at a time.

A replica reports an entry as missing after it has verified all earlier ones by digest, has searched both directories of its slot,
and has asked its peers for about 4 s, while 3 of them answer. A step needs the same report from every slot that runs, and from at least 4.
It therefore discards nothing that one correct running replica can apply, whatever hostile replicas or the ordinary network do. A hostile replica
can withhold its report, which delays the step until the operator stops its host.

| missing | one record of the cell log |
| --- | --- |
| a checkpoint | restarts all slots on the previous one of the 32 that the cell remembers. The log is unchanged. The start of any host returns the shard to its last checkpoint, which that host may hold. |
| an entry | restarts all slots, discards that entry and all later ones, adds a fork, and begins an [epoch](../docs/concepts/wormhole.md#time). The discarded views are committed again, so their numbers stay consecutive. |

The entries after an older checkpoint than the last two are not retained, so a replica that has restored one reports the next entry as missing.
The same holds for any older checkpoint after a replay from the last one.
The pinned image must have that checkpoint's application version.
