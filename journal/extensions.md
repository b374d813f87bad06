# Control logic inside the group

## Problem

An interlock must run inside the group, and users' code may run only under verified execution. A jar that wraps the grid application
makes every telemetry update cost a second commit and a worker's call, and needs a worker for each group: 420 JVMs for `cell.toml`.

## Options

| option | outcome |
| --- | --- |
| The whole grid application in a worker | Not built. `rounds-and-records.md` measured about twice the latency and CPU at a group's rate. |
| The extension in a queue of its own, which telemetry passes | Rejected on paper. Members would read different states, and a console's command could be overtaken by its next message. |
| The direct grid application defers single calls | Chosen. |

## Decisions

- **The selection is data.** A method that declares it would have to run in the replica, or in `image build` beside the authority's key.
  A misread list disables an interlock, so names need quotes, and every key is required.
- **One state machine, loaded twice.** The replica's copy lacks the extension, and throws `DeferredCallException` where it would call it.
  There is no second routing rule that could disagree: commands with an idempotency key were covered without a change.
- **Later calls queue behind a deferred one.** After each decision the queue drains directly up to the next deferral. Otherwise a busy group would never leave the worker.
- **Events are delivered by a timer's call.** Inside the frame's call, a hanging extension would have the gateway send that frame for ever.
  A second timer with the same due time fires only if the first call has failed, so one path handles exceptions, timeouts and mismatches.
  Two timers for each substation, not for each event, keep the timer quota from rejecting telemetry.
- **Workers are leased for a round.** Direct calls invalidate a worker's cache anyway, so it keeps nothing of a group. A shard has two.
- **Validation cannot write.** Two commands that are each valid can conflict, so it gets the recent commands instead of a reservation of its own.

## Limits

- A hanging call pauses its group for 2 s, and two at once delay the extension's calls in the whole shard.
- A queued call has the time of its own entry, and its event that of the decision. The replica [corrects](bugs/topical-time-includes-queue-wait.md) `topical_for_ms` for that.
- An extension that fails at every event takes about a quarter of its group's time, and delays its other timers. Only a rollout disables it.

## An extension that always fails

Each timer's timeout was charged to its owner, a substation. That refused the substation's telemetry for up to 6 s, and since each sender
may use a quarter of the group's time, 4 substations could use all of it.

| option | outcome |
| --- | --- |
| Suspend a substation's events after some failures | Rejected on paper. The inbox cannot tell a timeout from a cheap exception, so three bad measurements would drop a fault signal. |
| One account for all timers of an extended group | Chosen. Only failing events are skipped. The others wait 8 s for each failing substation, instead of 2 s. |

The timer that records a failure is exempt. Otherwise a new event would set the delivery timer again before it, and the failing event would never be skipped.
`ExtensionThrottleTest` covers both.

## A fork that the simulator found

Seed 29 of `simulate --extended --timers` gave a restored member another checkpoint root. A restore marked each queued first request of a session
as unregistered, also if the open round's start had registered it. If that round emptied the queue, the restored member alone started another round,
and stored its time. Verified applications had the same defect. A restore now marks only the requests that follow the round.

## Measurements

`experiments/extension/measure WORKLOAD OUT 190-199 100-199` watches 10 and validates 100 of each substation's 200 points, the rarer ones.
The workload was `cell.toml`, cut to 30 s of warm-up and 45 s, with 265,871 messages. Each row is one run on a machine that other
work kept busy, so the late counts do not show what the extension adds. No run met the aim of none.

| variant | late | p50, ms | p99, ms | CPU, ms a message |
| --- | --- | --- | --- | --- |
| no extension | 1,070 | 42 | 156 | 2.15 |
| extension | 933 | 17 | 143 | 2.39 |
| extension, with warmed workers | 368 | 20 | 143 | 2.42 |

**A wrong first choice.** Calls were charged to their sender, as for any application. An aborted event then delayed its substation's
telemetry by 8 s for each attempt, which showed as a training run that never ended. A substation now pays at most 1 ms for a worker's call.
The runs above precede that change.
