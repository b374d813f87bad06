# Rounds and records: the replica's side of verified execution

## The problem

Five known issues lost confirmed writes or made replicas diverge, and each needed the JVM to be deterministic. Now an application's
effects enter the state only through the log. [worker-process.md](worker-process.md) has the child JVM and the cost of a verified jar.

## Choices

The rejected options in this table were weighed on paper, and not built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Records of up to 9 MiB | A header with the digests of 256 KiB chunks, each stored and fetched as a batch | Larger segments and a chunked fetch protocol: two changed formats. Only a deciding record needs its chunks, since the voters of a late one may have released them. |
| Built-in operations between calls | Only the replica runs them. A round ends before a roster change, and before a call that finds an outbox full after its owner's acknowledgement. | Running them on the overlay too: the work ledger can refuse an acknowledgement, and the worker cannot know that. |
| Round trips | The worker's cache outlives rounds that were decided as it computed. After a miss it predicts the other calls' keys. 200 writes to new keys take at most 5 messages from the worker, and 1 once cached. | One trip for each read: 5,000 calls/s would use a third of the ordering thread, by estimate. |
| Many reads in one call | From the 16th miss, ranges of adjacent keys. 40,000 reads take under 500 trips. | A whole leaf for every miss: 2,300 scattered reads would move 70 MB. |
| A write's effect on the quota | In the record, so applying it reads no row | Replaying the writes through a transaction: a joiner would read every old value. |
| The charge for a timeout | A debt of 8 s, which refuses calls only after a second timeout | Refusing at once: one bad message would cost its sender all that is queued behind it. |
| Vote room for records | Reserved once a member has built a record | Reserved always. That was built first, and took 3 of a grid group's 196 direct votes, which a scenario noticed. |

A queued request that outlives a cold start expires. Otherwise its events would get a time in the new epoch, and an old command would look live.
The first version judged expiry otherwise only at the commit, which was wrong: see [expiry-in-the-queue.md](expiry-in-the-queue.md).
A roster from the hosts cannot wait in the queue, because members serve no client until it applies. It opens the round again instead.

## What the simulator found

Each simulated worker runs the production session as a coroutine, so its reads interleave with decisions.

- The first checker demanded that a reply has its call's decision as its index, and most seeds failed. Rounds can split a request, and one
  reply has one position. The checker now demands that nothing else applies in between, and the manual says so.
- Seed 111 denied a console its subscription. The first guess was a worker that was killed during the check, which now gets a second worker.
  9 of 1,500 seeds still failed: a throttled console's read of the stream's end was refused, and the client took that for a denial. It now retries.
- A call that hangs also hangs in its prediction, so one such call delayed a bystander by 4.2 s. A prediction now gets 0.5 s.
- `THROTTLE` discarded all results, so the expensive call ran twice, which showed on real processes. Results up to the sender's first call are now kept. The first
  version of that fix did not pass the decision on, and kept the refused calls' writes. The reference state caught it at once, and it is now a broken variant.
- A member that ignores a decision which differs from its own result was caught only at seed 46. It does no harm unless hostile votes
  let a minority's result commit twice in a row. That variant takes too long for `mvn verify`.

3,000 seeds then passed, with 885,791 messages. A call timed out in 1,697 of them, a random result was decided in 858, and a sender was throttled in 1,241.
In a group without other faults, 600 faulty calls caused no timeout of a correct one.

## The direct path

`workloads/peak.toml` for 15 s, alternately before and after the change, on 32 cores of AMD EPYC. The grid jar was instrumented in both.

| | CPU, ms a message | late messages |
| --- | --- | --- |
| before | 0.144, 0.157, 0.156 | 80,318; 36,931; 340,619 |
| after | 0.156, 0.159, 0.148 | 101,657; 289,464; 54,785 |

The CPU time is equal within its noise. This machine does not carry 58,000 messages/s in time with either version, so the runs say nothing about latency.

One regression did reach the direct path. The predictor now records the key of a write, and so listed a key twice if the call had just read it.
That used up prefetch credit, and shifted a simulated median from within its limit of 5.7 ms to 5.8 ms. It now lists each key once.

## Rules in detail

The release's own grid application is **direct**: each replica runs it as a request commits, and answers at once. Every other jar is
**verified**: the members agree on a call's effects before anyone answers. Its effects enter the state only through the log, so
an accepted result is never withdrawn, whatever the application does. The price is a second commit.

```text
client            each member                its worker             wormholes
  |-- request -------->|-- vote for the request ----------------------->|
  |                    |<------------------------------- committed -----|
  |                    |-- a round of calls ---->|                      |
  |                    |<-- reads, then effects -|                      |
  |                    |-- vote for RESULT(round, effects) ------------>|
  |<-- reply ----------|<------------------------------- committed -----|
```

1. A committed request uses its sequence number and enters the group's **queue**, which is replicated state. So does each view.
   An operation that needs no call, such as a multicast, applies when it reaches the head.
2. One **round** is open at a time. It covers the calls that were queued when it opened, up to the round limit, and is named by the
   index of the entry that opened it.
3. Each member's [worker](../docs/tasks/applications.md) makes the round's calls on a discardable overlay of the state.
4. The member builds a **record**, syncs it like a batch, and votes for its digest. Nobody proposes a record, so at least 2 correct
   members have built any that commits.
5. The first committed record that names the open round decides it, and opens the next. Later ones are ignored. A member that
   computed something else fetches the record and applies it.

| record | a member votes for it when | effect |
| --- | --- | --- |
| `RESULT` | its worker has finished the round | applies those calls, and doubles the round limit, up to 1,024 |
| `TIMEOUT` | the round is undecided after 200 ms, or 2 s if it has one call, plus 2 commit times; at once if one of its calls has ended the worker | sets the limit to half the round; rejects a lone call as `not applied`, with the alarm `application_failed` |
| `THROTTLE` | a sender is [over its share](../docs/reference/limits.md#work) of the worker, and another sender waits | rejects that sender's queued calls but the first, and its new ones for [1 s or more](../docs/reference/limits.md#work), as `not applied` |

A member may vote for all three. Its timer runs only while the view has 4 members and its worker is loaded, or has been loading for
30 s. A member with a lone call's result [first checks that the cell log commits](bugs/outage-times-correct-call-out.md). A lone call whose worker exits gets one more worker. Members keep their results while a round is halved, so finding a faulty call does not repeat the
calls before it. Joiners and cold starts apply records, and never make a decided call again.

Unless 4 correct members compute the same result in time, 2 hostile ones can force a rejection, or choose any result that 2 correct members computed.

**Positions.** The application sees the index and time of the request's own entry. Replies, events and cursors carry those of the
deciding entry, by which clients detect [forks](../docs/concepts/protocol.md#forks). If rounds split a request, its reply lists each part's position.

**Changes while calls wait.**

| change | what happens to queued calls |
| --- | --- |
| a request's expiry passes | It is answered as expired. A `RESULT` applies only up to its first expired call, and the later calls are made again. So that a backlog drains, the requests with under 16 ms left then expire too. That margin doubles with each such `RESULT` in succession. |
| the cell starts after an outage | Requests with an expiry are answered as expired. The others run with the time of that start. |
| a key is revoked | Its requests are refused once the revocation has applied. Requests from before the first decision may belong to a replay: they see only the roster changes that precede them in the log. |
| a new version, new limits, or a roster from the hosts | The round is opened again, and earlier votes decide nothing. A direct version applies the whole queue at once. |

**Format.** A record's header is a batch that starts with `0x83`, which no request or proposal does. It has the group, the kind,
the round, the digests of the body's full 256 KiB chunks, and the rest of the body. Chunks are synced, kept and fetched like batches.
A `RESULT` has each call's reply, its writes in key order, its events and its use of the quota, but never its reads, steps or time. It ends
early after a call that takes it past 512 KiB or exceeds its budget, and before one that finds an outbox full which its owner has just acknowledged.
