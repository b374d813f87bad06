# The replica sandbox

## Problem

A compromised wormhole breaks its whole cell, and it shares a host with up to 500 untrusted replicas.
The sandbox is entered on every rebuild, which must take under 2 s in all. The wormhole has to stay
small and JDK-only, so it cannot make the system calls itself.

## Options

Only the last was built. The others were rejected on paper.

| option | against |
| --- | --- |
| a systemd transient unit per replica | no systemd in containers or test machines, so the guards could not be tested there |
| bubblewrap or a container runtime | one more privileged dependency on every host |
| a helper in C, or the foreign function API | a native build; the API is not in Java 17 |
| a shell script over util-linux | one process per mount, and two waiting processes per replica |

The script takes 76 ms around `true` (one run), and a whole rebuild with little state 0.5 to 0.6 s with
or without it (`gridcast rebuild`, four runs over JDK 17 and 25). That is too little to justify more.

## Decisions

- **The replica is not PID 1.** The first sketch gave the JVM a parent-death signal and made it the
  namespace's first process. Hostile code can clear its own signal and outlive the wormhole. A root shell
  stays as PID 1 instead.
- **`chroot` rather than `pivot_root`.** The user has no capability with which to leave it, and the kernel
  refuses user namespaces to a process under `chroot`. That closes a large attack surface for nothing.
- **Paths are the same inside and outside.** The root is a small tmpfs with fresh parent directories, so a
  deployment under a 0700 directory works, no argument is rewritten, and the class archive's recorded
  paths stay valid.
- **The start-up cache is outside the image.** The digest is pinned in the cell log, so it must be equal on
  all hosts, but an AOT cache suits one JDK. The cache is therefore protected by ownership, not by digest.
- **The probe starts a JVM in the real sandbox.** Being root proves little: a container can forbid any
  single step.
- **`SCHED_RR` for the whole wormhole.** The worry was that its compiler and image hashing, at the same
  priority, would delay its event loop.

## Real-time priority, measured

The worst timer lateness of 7 wormholes while `dev --groups 30` starts 210 replicas, on 32 cores with a
load average of 100 to 140 from other work. Runs alternated.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `SCHED_RR` | 55 ms | 61 ms | 29 ms |
| longest log sync in that run | 56 ms | 83 ms | 44 ms |
| normal priority | 242 ms | 154 ms | 263 ms |

With the priority, lateness never exceeded the longest sync, which runs on the event loop. Of three other
runs with it, two showed 66 and 80 ms. The first showed 850 to 910 ms on all 7 wormholes. Sync times were
not recorded then and it did not recur, so its cause is unknown. `status --json` now reports both figures.

## Left open

Memory and disk are in `resource-limits.md`, and CPU shares in `background-cpu.md`. A network namespace per replica is missing.
