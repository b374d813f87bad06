# The shared alarm list

Alarms were only a stream, so no console could tell what another had handled.

## One row for each point, never deleted

A row for each alarm needs a limit of its own, and a rule for what a labelled repeat belongs to. With a row for each point, the limit on
points bounds the table. Deleting a row once it is acknowledged and normal would restart its occurrence numbers, and a delayed acknowledgement
could then hide a new alarm. So rows stay, and a list steps over them, at most 1,024 in a call.

A labelled repeat makes the entry unacknowledged again. Leaving it acknowledged would hide a real second trip, which looks the same on the wire.

An occurrence has a fixed length, so a gateway that may add nothing can still raise one. The rows `gateway/connected` and `alarms/overflow`
are stored when a lease is acquired, since the first changes in another client's call and the second exactly when there is no room.

## Whether an entry is active

A point can return to normal without an alarm. Updating the entry then would add a get to plain telemetry, so the list reads the point instead.
This also gives the right answer after a late alarm, whose value is not the point's.

The first rule, "not 0", left every closed breaker and every measurement active for ever. The manual has the rules that replaced it.

CPU time of one update through the executor on an in-memory store, in five alternated runs on a busy machine, each the best of 8 rounds of 160,000:

| update | before | with the list |
| --- | --- | --- |
| plain telemetry | 910, 901, 894, 625, 852 ns | 827, 881, 628, 702, 849 ns |
| alarm | 2.8, 3.1, 3.5, 3.5, 2.8 µs | 3.4, 3.9, 3.8, 4.2, 3.5 µs |

## Listing

One group, named points, `--json`, on 32 shared cores at a load of 40:

| how the list reads the points | alarms | for each entry | tags, which read no point |
| --- | --- | --- | --- |
| a get for each entry (one run) | 221,400 in 28.9 s | 130 µs | 53 µs |
| a scan of 64 rows, shared by adjacent entries (three runs) | 260,000 in 6.1, 6.8 and 11.2 s | 24 to 43 µs | 22 to 48 µs |

The first run has fewer entries because its loader gave up at an expired message. Each get of a named point is priced as a seek of 20 µs, and a
console gets 20% of a thread, which accounts for 100 µs. For points more than 64 apart, a scan is priced at about twice a get.

While 13 clients at a time loaded the list, with 200 messages in flight each, 3 of about 2,600 batches took over 3 s, and one 7.5 s. The cause was not examined.

## The time to read a list

| entries in one group | Java, connected | command line, with `--json` |
| --- | --- | --- |
| 2,600 alarms | 42 to 65 ms | 1.4 to 1.5 s |
| 2,600 tags | 36 to 76 ms | 1.4 to 1.5 s |
| 260,000 alarms | 3.9 to 4.3 s | 6.1 to 11.2 s |
| 260,000 tags | 3.0 to 3.1 s | 5.8 to 12.4 s |

These are three runs each on a `gridcast dev` cell, with named points in 13 and 65 substations, on a shared machine with 32 cores and a load
of about 40. One run overlapped a rebuild. The command line's times include starting its JVM and connecting.
A console's [share of the group's work](../docs/reference/limits.md#work) limits the rate of a long list.
