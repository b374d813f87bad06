# Point lists

**Problem.** In a new user's trial, a tag on a breaker's position blocked nothing, a failed battery read as inactive, 115.2 kV read as 11520, and a set point of 9999 reached a device whose range was 25. The group knew only addresses.

## Decisions

The rejected options were reasoned about, and not built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| All or nothing, when one message holds 66 KiB | Stage rows under a new generation, and switch with one write of a header. | One large value cannot exceed 128 KiB, and each update would decode it. |
| Who deletes the old list | A timer, in bounded steps. The next import deletes what is left, since a timer is lost when its call is rejected. | At first the importing client did. Each scattered row is a priced seek: 2.4 s of its budget for 20,000. |
| Several common addresses | Each has an offset that is added to its IOAs, in one option of the gateway and the import. They are interrogated in turn. | An index in the high bits depends on the order of two options, so a command could reach other equipment. A substation for each needs one connection under several leases. |
| Many tags at an import | The activation checks 128 rows a call, in the order of the tags' numbers, which includes those set meanwhile. | One call has about 2,300 seeks, and 4,096 tags need up to 16,000. |
| The index of names | 32 rows of hashes and addresses. | A row for each name is a priced seek each: 0.4 s of a client's budget for 20,000, which takes 2 s at its 20%. |
| Where values are scaled | Rows stay raw. The group labels each read and event. | Scaling in clients needs the list in every follower, and races with a change. Scaled rows would need rewriting. |
| How the gateway learns the list | It does not. The group decides alarms, and binds each command to its type, raw value, pulse and feedback. | A copy in the gateway can be outdated when a command arrives. |
| Where the deadband's state is | Two optional bytes of the alarm's row. | The previous value cannot say whether an alarm was raised, least of all under new limits. |
| A list that changes a tagged point | Refused, also for a mere rename. | A rename cannot be told from other equipment at that address. |
| Who may import | The administrator, and consoles that it names. | Any console could then remove a range or a feedback. |

A bound command has another checksum than its sender computes, so its receipt carries the group's. A name directly follows its address in each event, so a stream's filter matches either without knowing the list.

## What failed

An independent tester (a model) found five wrong answers within 11 minutes of the first version. Each now has a test.

- I took values that were published by name for a rare leftover. The first import hid them, which ended their alarms and lifted an interlock. The sweep now moves them to their addresses.
- An extension that compared `command.point()` with a name got the address. It now gets the manifest's spelling, and no import may change such a name.
- A set point was checked before it was rounded, and Eng min and max gave no range.
- A snapshot kept the old scale until the next update.
- FastCSV accepts an unclosed quotation mark, so a third of a file imported without an error.

`GridAllowListTest` refused `HashMap` and `String.hashCode` in the application. Of 69 re-saved forms of the example, one was wrongly refused (a column Remarks beside Description), and an empty Scale silently became 1. That now gets a notice.

**The index first had 256 rows,** and about 1 import in 4 of 20,000 points stalled its shard for 0.5 to 1.4 s. I blamed the disk, and then the checkpoint's back pressure, but a stage every 50 ms changed nothing.
The ordering thread had used 1.4 to 1.9 s more CPU in those imports. The likely cause: after a checkpoint the next stage misses the cache for each row of the index, and each miss [repeats the call](cold-reads.md).
With 32 rows that a stage reads before its other work, none of 13 imports stalled.

## Figures

All are from a shared machine with a load average of 50 to 130.

| measure | result | runs |
| --- | --- | --- |
| import of 20,000 points, with the command's start | 2.1 to 3.2 s; 2.9 to 3.3 s over an equal list | 10; 3 |
| the slowest of another substation's 190 messages a second meanwhile | 98 ms | 13 |
| replacing 20,000 points by others, with one list's addresses 700 apart (256 rows) | 5.0 to 5.9 s | 3 |
| CPU a message with lists of 600 points and without, one shard of `cell.toml`'s traffic | 3.79 and 3.73 ms; 4.21 and 3.61 ms | 2 pairs |
| `init` of 35 hosts and 300 groups with a list of 4,000 substations | 15 s, of which 11 s CPU | 1 |
| `client add` of 200 substations to a running cell | 2.4 s | 1 |
| `gateways` with 200 scripted outstations, 1 report a second each | 416 MiB resident, 453 threads, 0.8 cores | 1 |

**At first lists cost 14% more CPU, against a target of 5%.** The two pairs above disagree, so `cell.toml` ran in three alternated pairs on a quiet machine at `629662c2`: 25 s, 1 MiB a group, and no burst, attacker or rebuild.
A message took 2.77, 2.82 and 2.64 ms with `point_lists = true`, and 2.43, 2.46 and 2.26 without. It allocated 14.0 kB in place of 10.3, and none was late. Every update also reads one more row, even without a list.

Each idle gateway wakes 100 times a second, which is probably most of that CPU. The spool now reads and writes 64 KiB at a time, since the JDK keeps each thread's largest direct buffer: 2 MiB for each gateway.

## The CPU time of a list

**Lists still cost 7% more CPU, which misses the target.** Flight Recorder sampled the 7 replicas of one shard with 1,000 messages a second, once with lists and once without.
The application's share of the Java samples rose from 13.8% to 22.1%: 6.0 points for the definition, of which 2.0 decode it, and 2.7 for the alarm entry, which is nearly always absent.
Those rows are in tables, while a busy point's own row is in the memtable. So that row now has a copy of its definition, and whether its value was normal. A gateway's values still read both.

`cell.toml` with its attackers and rebuilds, 35 s of warm-up and 40 s without the burst, in three alternated pairs on a quiet machine of 32 cores. No message was late.

| a message | without lists | with lists |
| --- | --- | --- |
| CPU, ms | 2.80; 2.87; 2.85 | 3.05; 3.16; 3.06 |
| the ordering threads, µs | 1,183; 1,211; 1,196 | 1,310; 1,349; 1,324 |
| the store's readers and workers, µs | 60; 63; 72 | 116; 147; 120 |
| the collector, µs | 61; 65; 68 | 84; 95; 89 |
| allocated, kB | 11.2 | 14.5 to 15.0 |
| written, kB | 2.0 to 2.2 | 2.5 to 2.9 |

The 14% are from another workload, so **the copy's own gain is not measured**. It did not reduce the allocation, and it adds to the writes.
The readers' time suggests cold definitions: a point's first update and each command still read the list, and the [prediction](cold-reads.md) cannot know a key that has the generation.
In 75 s many of the 160,000 points get their first update, so a longer run may cost less.

## Imports and files

With the timer's deletion, 9 imports of 20,000 points in a row took 3.9 to 6.1 s at a load average of 57 to 90. The first, into a new cell, was the slowest, and the 8 replacements took at most 5.4 s.
Nine more took 4.0 to 5.1 s at a load of 52, and the slowest of another substation's 6,692 messages took 160 ms.
Most lists had addresses 700 apart. The command itself used 3.1 to 4.4 s of CPU, so it is probably the limit now. No quiet machine has run this.

Of 248 re-saved forms of three point lists and a substation list, none was misread, apart from the empty Scale above. A substation's number as `12.0` or `1.2E+01` was refused, and now is not.
A section's title with a remark beside it is still refused, with its row. The export also escapes a formula that follows a semicolon and a space or a quotation mark; no spreadsheet has checked that.

## Left

- The offsets of common addresses share 24 bits, so two that both use the highest IOAs need two connections.
- A tag on a command does not block another command with the same feedback. Tag the position.
- The substations' names are only in the administrator's directory.
