# Noticing a dead replica

## Problem

With one replica killed in every group, the last view should commit within 100 ms. It took about 300.

## Cause

We suspected the wormhole: its scan of `/proc`, the hash of the image, and the start of the successors. A
scheduler trace showed otherwise. The threads of a killed JVM begin to exit within about 20 ms. The last one
then frees the address space, which takes 10 to 15 ms of CPU, and only afterwards closes the files. It runs at
the replica's priority, and on a busy host it spent 32 to 225 ms waiting for a CPU. The wormhole
saw nothing until the socket closed.

## Options

| option | outcome |
| --- | --- |
| find children through `/proc/PID/task/*/children`, and hash the image once for starts that wait together | kept for their CPU; the last view did not move |
| wait for the process, or for its output to end | on paper: both come after the socket's close |
| a small child of the replica with a parent-death signal | on paper: one more process for each replica |
| read `/proc/PID/statm` every 20 ms | chosen: the size is 0 once the first thread of the process has begun to exit |

The standby thread does the reads, so they add no wake-up. The watched process is the deepest one that has
the socket's path as an argument, since a wrapper's short-lived child must not count as a crash.

## Result

Milliseconds from the kills to the last view, in alternating runs of the build without and with the watcher:

| machine | load | without | with |
| --- | --- | --- | --- |
| 8 cores, 63 replicas, 9 killed | 400 messages/s | 297, 229, 113 | 116, 32, 21 |
| a second such machine | the same | 225, 293, 190 | 59, 309, 124 |
| 32 cores, 210 replicas, 30 killed; not alternated | 2,500 messages/s | 408, 169, 224 | 182, 176 |

The typical view takes 10 to 30 ms, against 100 to 170. **The last one still missed 100 ms in 5 of these 8 runs.**
In later traces, single first threads waited 60 and 174 ms for a CPU before they could begin to exit, and the
benchmark's own kills came up to a second late. Only a host with idle CPU can meet the target.

## The pending signal

On 35 hosts the last view still took 79 to 308 ms. Listed by host, that had three parts:

- **Clocks.** Some hosts' views preceded their kills by up to 76 ms. The machines' clocks are now stepped before a run.
- **The benchmark.** Its kills came up to 86 ms late, since each victim's threads preempt the killing thread. That
  thread now has real-time priority.
- **Stragglers.** On 9 hosts, one to four views came 60 to 240 ms after the others. We attribute that to the first thread's wait for a CPU,
  as traced above.

The kernel marks SIGKILL as pending for every thread before any of them runs, and `/proc/PID/status` shows it. So
the victim no longer needs a CPU to be noticed. A read takes 18 µs, against 4 for `statm`, so the period doubled
to 40 ms. `/proc/PID/stat` takes 7 µs, but waits for a lock that a hostile replica can hold by calling `exec`.

On 7 hosts of 4 cores with round trips of 10 to 20 ms, the last of 28 views came after 67 and 50 ms, in two runs with about 1 idle core
per host. The old build was not run there. `docs/fleet-performance.md` has the full fleet.
