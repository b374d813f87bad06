# What clients send when an outage ends

**Problem.** When 800 clients [reconnected](flow-control.md#after-the-changes-for-slow-members), messages were late for 3.6 s, and the connected clients waited up to 2.4 s.

| cause | change |
| --- | --- |
| A client filled its window with single messages at the outage's start, and resent them all. | It opens no ordinary request while its oldest is 500 ms old and no member has been heard for as long. Thin links are exempt. |
| It sent its backlog to the first 3 members, whose votes could not commit. | A backlog that is over 1 s old waits for all members: at most 1 s, or 200 ms once there are 4. Nothing urgent waits. |
| [The gate](avalanche-window.md#the-gate) held a connected client's request during a backlog, or because it had a second one. It then waited behind all held requests. | The oldest of a client's up to 4 light requests is outside the window, and is released first. |

The third showed in the connected clients' latencies, which were either 200 to 400 ms or about 1,200.

Resending in turn was not built, since the first change leaves about 2 requests to resend.

These are single runs with 400 clients, 24 of them connected, after an outage of 15 s. The cell had 7 cores and the clients 5, on a crowded machine.

| build | last late message, s after the outage | slowest message of a connected client, ms |
| --- | --- | --- |
| `000ff0d9` | 5.5 | 3,031 |
| with the [steady window](steady-window.md) and the first two changes | 3.8 | 1,795 |
| with all three | 3.4 | 817 |

**Both targets are missed with 800 clients.** The cell had 19 cores of a quiet machine, and the clients 13, in one JVM with a runtime each. Each row is one run.

| build | last late message, s | slowest message of a connected client, ms | links of 5,600 after 1, 2 and 4 s |
| --- | --- | --- | --- |
| `000ff0d9` | 6.3 | 3,088 | 2,554; 4,373; 5,284 |
| with all three | 6.1 | 2,261 | 3,091; 4,974; 5,459 |

What holds the messages back there is not traced. The ordering threads ran for under half of the time, and some links were still missing after 5 s.
