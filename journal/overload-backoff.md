# Telemetry waits at its senders under overload

**Problem.** In `shard-overload.toml` commands must stay on time. **They still do not.**

## Where the time goes

The ordering threads ran 25 to 30% of the time, and waited for a core for 45%. Late messages had a mean of 120 to 220 ms of such waits, spread over every hop. Only 17% of
the thread's profile applied operations. Most of the rest belonged to requests: 22% was in writes to sockets alone. The clients' own pacing is weakest at round trips of 40 to 60 ms, where it tries to keep the deadline.

## Options

| option | result |
| --- | --- |
| Read consoles' links first, and bound a round's reading. | Not built. Entries apply in order, so a committed request that a member has left unread stops its commands until it is fetched. It also saves no CPU. |
| Each client backs off by its own latency. | Not built. Commands have a median of 30 ms in `peak.toml`, which must not back off, and of 42 to 66 here. One client sees too few requests to know the tail. |
| Members ask for an interval between requests. | Chosen. They see every command, and their own lack of CPU. |

## Results

One run each, of 18 s after 25 s of warm-up, with 1 MiB of state in each group, on a machine of 32 cores:

| | late commands | commands' p50 / p99 / max, ms | all late | CPU, ms a message | busy + stolen cores |
| --- | --- | --- | --- | --- | --- |
| earlier commits, two runs | 1,092; 992 | 66 / 303 / 476; 60 / 305 / 507 | 49,516; 47,062 | 0.75; 0.74 | 25.8 + 1.6; 25.9 + 1.3 |
| the parent commit | 1,979 | 61 / 807 / 1,415 | 67,342 | 0.80 | 27.5 + 0.7 |
| with the backoff | 180 | 48 / 187 / 331 | 103,193 | 0.70 | 24.0 + 1.6 |

Beside other work that left no core idle, the backoff had 1,794 late commands. In that run one host's members of two shards asked for no interval, or only near the end: a shard backs off only for its own commands.
Commands, claims and results are 3,750 urgent messages a second, which no interval holds back.

The next things to try are one verdict for all shards of a host, and a slower decrease: the interval swung between 130 and 500 ms.

## One console or one group

A review found that the first version counted all slow commands alike. A console can delay its own, by exceeding its rate or by sending them out of order, and so can a group's slow application. On a thread that was
over 40% busy, either one would have held the telemetry of the whole shard for 500 ms. A member now omits the sender or the group with the most slow commands.
The results above predate that rule. Two hostile consoles in two groups can still start a backoff on such a thread.

## Rules in detail

When a shard lacks CPU, its members ask their clients to send fewer requests. Ordinary messages then wait at their senders and share a request, so they can be late. Urgent messages, such as commands and claims, never wait for this.

| a member | when |
| --- | --- |
| asks for 100 ms between requests | for about 4 s, over 5% of commands take it over 100 ms, and its thread runs or waits for a core over 40% of the time |
| raises the interval by half each second, up to 500 ms | over 0.5% of commands still take that long |
| lowers it by a fifth each second, and ends it below 100 ms | at most 5% of commands take over 50 ms, or the thread is mostly idle |

A member ignores the slow commands of the one console or the one group that has the most, so neither can delay the others. A shard's only group is not ignored.
A client follows the longest interval that 4 members have asked for in the last 3 s. In `shard-overload.toml` some commands are still late.
