# The checks that are made at a vote

**Problem.** A hostile member can collect 3 correct votes and cast the fourth after any later entry, until a view or a checkpoint voids them. So a check at a vote is sound only if it tests a fact
that never changes, if the entry tests it again, or if it only limits load. One was none of these: [a skipped signature](bugs/forged-request-applies-after-move.md).
This list is from reading, with moves, restores, rollouts, rotations and truncations in mind. A truncation or a cold start begins a new view, so no vote survives one.

## Requests

| check | why no later entry falsifies it |
| --- | --- |
| The body came from its client's link, or has its signature | A fact. The signature covers the group, the session and the cell's history. It is now checked whatever the request's status. |
| A roster update has its signature, even from a link | A fact. |
| The authority issued the credential | A fact. |
| The credential's group is in the shard | Groups are only added to that set. The entry tests whether the shard serves the group. |
| The authority's key is not retired; the host's roster does not revoke the key | Tested only at the vote. A rotation or revocation can overtake votes that were cast before it, so a request that was sent and valid then can apply until the next void. The entry tests the replicated roster, which an adoption merges. |
| The replicated roster does not revoke the key | The entry tests it again. |
| The request can apply: its number, session and ownership | The entry tests them again, and also the expiry and the credential's permissions. At the vote they only decide whether a proposal is obsolete or padded. |
| The proposal is well formed, names its sender, and keeps each client's share | Facts of its bytes. |
| The proposer's turn, allowances and membership, backpressure, the proposal's age | They only limit load. |

An administrator's signature names no shard. So the entry decides [where an order is valid](bugs/replayed-orders-delete-moved-group.md).

## Records

A member votes only for a record that it has built itself.

| record | the vote says | why no later entry falsifies it |
| --- | --- | --- |
| `ADOPT` | the administrator has ordered it, the group may adopt it, and this host has the files | The entry tests again that the group is empty and awaits this move, and for a move the epoch and the application. The voter keeps the files until its vote is void. |
| `PLACEMENT` | the authority has signed it, and the heap has room | The signature is a fact. The entry tests that it supersedes the committed one, keys included. |
| `TIMER` | a timer is due | The entry tests the subject and the ownership, and its own time decides which timers fire. |
| `RESULT`, `TIMEOUT`, `THROTTLE` | the outcome of the round with this index | The entry tests that this round is open. An activation, a new epoch, new limits or an adoption closes it. A move's indexes continue above the source's. |
| `COMPACTION` | the output of a step | The entry tests that the step with this id is open. |
| `CHECKPOINT` | one is needed after this index | The entry tests the index. A needless checkpoint is harmless. |
| a checkpoint's root | the state at an index | A fact of the log before that index. |

Two gaps remain. Neither was reproduced, and by reading neither changes a row wrongly:

- A restore continues at the backup's index, which may lie below the shard's. A round after the adoption could then have the index of an earlier round of the empty group, whose record still has votes.
  The backup's last index must lie just below that round's, and the fourth vote must precede the checkpoint that the adoption starts.
  A `RESULT` also names its first call's number, and an adoption keeps the queue's next number, so no earlier one decides the round. A `TIMEOUT` or `THROTTLE` can, but only
  delays calls or rejects one as not applied, on all members alike.
- For a restore, the application and the limits are tested when the order applies, and not at the `ADOPT` entry. An activation between the two is that of a rollout, which the restored rows would meet anyway.

## Other leads on ordering

| lead | outcome |
| --- | --- |
| Forged `FREEZE` and `RELEASE` under a used number; a forgery while an added group is absent | The same skipped signature, and the same fix. |
| An accusation of flooding sustains itself | [Reproduced and fixed](bugs/fetches-prolong-accusation.md). |
| A replayed offer of a restore stalls a move | [Reproduced and fixed](bugs/replayed-offer-stalls-move.md#the-offer-of-a-restore). |
| Replayed exports displace the staging transfer | [Ruled out](bugs/replayed-orders-delete-moved-group.md). |
| A slower member pays for the chunks of a large `RESULT` record, since a commit explains only 2 fetches | Not reproduced. By reading it takes over 125 fetched chunks a second, which is the whole rate of bytes that a peer serves. Retries could lower that. |
| A group that returns with the same open compaction step gets no vote for it | [Reproduced and fixed](bugs/returning-group-stops-compacting.md). |
| A member behind a slow log disk counts toward a rebuild's quorum | True, as a silent hostile member does. Its host now [follows the log](bugs/kh5-slow-log-disk-stays-behind.md). An order removes a member first only from a view of 7, which leaves 4 prompt ones beside 2 bad hosts. A third bad host exceeds the bound for the deadline. From reading. |
| Open proposals cost time in each poll | True by reading, and not measured. A poll tests only the oldest `MAX_OPEN_BATCHES` of each proposer. For one that has its vote, that is a few lookups for each request, and no signature check. |
