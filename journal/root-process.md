# What the root process runs, and how it survives maintenance

## Training the start-up cache

The training run executes the application, and did so as root. It now runs in the replica sandbox.

| Option for its result | Outcome |
| --- | --- |
| A writable directory, which root checks and adopts | Not built: root must handle links, FIFOs, modes and any number of files, and the run can fill the disk first. |
| A tmpfs, and the archive on standard output | Chosen. Root copies at most 256 MiB to a name of its own. The archive has 26 MB on JDK 25. |

The first version shared the host's network. Reading `ordinary.nft` showed that it would fail in production, where
replica users may connect only to replica ports. The run now has a loopback interface of its own.

The archive is code that the application can influence. Only replicas of the same image load it, so it gains nothing.

## A damaged cache

The stamp named only the cache's inputs, so zeroed blocks crashed every replica of the host for good. It now has a CRC-32
of each file, compared at the start and every 5 s. Sizes and times miss what a disk does. A cryptographic digest adds
nothing, since only root can write either the cache or the stamp. A check in the wormhole before each start would add
trusted code and delay every rebuild.

## HTTP monitoring

An unprivileged monitor with the admin socket could order rebuilds, and the disk alarms need root. So root still
produces the two bodies, and a sandboxed child parses HTTP and sends root only a resource's index. One child serves
all hosts of a development cell.

## An upgraded JDK

The JDK starts a child through `jspawnhelper`, which refuses a JVM of another version. The other two mechanisms need no
helper. Median of 200 starts of `true`, three alternating runs, JDK 25 with a touched heap of 128 MiB, on a busy machine:

| Mechanism | Time in `ProcessBuilder.start` |
| --- | --- |
| `POSIX_SPAWN` (default) | 1.7 to 2.0 ms |
| `VFORK` | 0.51 to 0.56 ms |
| `FORK` | 25 to 29 ms |

The wormhole uses `VFORK`, although JDK 25 deprecates it, and `FORK` on later JDKs. The root process is on no message's
path and uses `FORK`. Restarting the host at every upgrade was rejected, because unattended upgrades may reach all hosts
together. It remains the answer only where the package deletes the JDK's directory.

## A slow exit

One thread started and killed all replicas, and waited up to 5 s for a predecessor. Each group now has a thread.
Queueing the start again would save those threads, but lets a later kill or erasure of the group overtake it.
