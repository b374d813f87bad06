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
- A queued call has the time of its own entry, and its event that of the decision. So `topical_for_ms` overstates by the wait, normally one commit.
- The simulator has no version with an extension. `DirectEquivalenceTest` covers deferral across splits and restores.
