# Starting and stopping hosts

## No process left behind

A shutdown hook misses SIGKILL, and a child that watches its standard input misses it while paused. Each
child therefore has a parent-death signal. That signal follows the parent *thread*, so one long-lived
thread starts every child. Stopping is always SIGKILL: every `dev` restart exercises the cold start, and
there is no second, graceful path to keep correct.

## Formatting is a separate command

A one-time token in each bundle would save the operator a step. But a dead host is replaced by copying
its original bundle, which would still hold the token, and the replacement would then vote as if it had
forgotten nothing. So `format` is explicit, and `start` says which case it is in.

## Bugs found

- "Ready" required all 7 slots to be members. After a forced cold start with 4 hosts, `start` printed it
  only if it looked before the 3 dead hosts had left the view, so the test passed once and then failed on
  a busy machine. Readiness now concerns this machine's replicas alone.
- An overdue rebuild counted as `rebuilding` unless its alarm was also present. A table test caught it.

## An AOT cache for the command: tried and removed

Two runs each, on JDK 25, with a load average of 16:

| command | without | with |
| --- | --- | --- |
| `publish` | 1.19, 0.96 s | 0.89, 0.79 s |
| `status --json` | 0.77 s (one run) | 0.52, 0.46 s |

The guess was a start of 0.2 s. The JVM archived neither picocli nor the signed cryptography provider,
and those two take most of the time. A gain of a quarter of a second did not pay for 33 MB and a
training run after every build. Programs that send many messages use JSON Lines or the client library.

## Rules in detail

### Replica processes

The wormhole runs `replica_command`, followed by:

    --shard N --slot S --endpoint E --incarnation N --socket PATH --directory DIR --image DIR [--previous-directory DIR]

`--previous-directory` is the slot's other directory, read-only. A replica gets it whenever it exists, unless its own successor uses it.

Before each start it waits for the endpoint's previous process tree to die, and checks the image against its
pinned digest, once for starts that wait together. `GRIDCAST_WIPED` is 1 on the first start after a wipe, so a wrapper can reimage a VM
or container. The wrapper also provides the sandbox and the parent-death signal; the wormhole spawns
from one long-lived thread, as that signal requires. A crashed replica is restarted at once, then
with a delay that doubles from 100 ms to 5 s.

A killed process closes its socket only after it has been scheduled and has freed its memory, which is slow on
a busy host. So every 40 ms the wormhole also looks for a pending SIGKILL in the `/proc` status of each replica: that of
the deepest descendant with the socket's path among its arguments.

### The wormhole's configuration file

`gridcast init` writes this properties file. Relative paths start at its directory.

| key | default | meaning |
| --- | --- | --- |
| `version` | | 1 |
| `host` | | 0 to 6; also the slot of this host's replicas |
| `cell_id` | | derived from the public keys that `init` gave the cell |
| `shards` | | comma-separated; the same on all hosts of the cell |
| `control_address.0` to `.6` | | `HOST:PORT` on the control network |
| `key_file` | | the signing key and the cell's control key |
| `data_directory` | | the cell log |
| `replicas_directory` | | the replicas' data |
| `run_directory` | | the Unix sockets |
| `log_directory` | | `audit.log`, and `shard-S.log` with replica output |
| `images_directory`, `image_digest` | | images by digest, and the one that a new cell pins |
| `replica_command.0`, `.1`, ... | | may contain `{shard}`, `{slot}`, `{endpoint}`, `{image}`, `{directory}`, `{socket}` |
| `rebuild_interval_ms` | 180000 | 0 disables planned rebuilds |
| `rebuild_deadline_ms` | a third of the interval, up to 60000 | [T_D](../docs/concepts/recovery.md#the-schedule); at most the interval |
| `election_timeout_ms` | 50 | at least 3 round trips; the log's other timers scale with it |
| `host_timeout_ms` | 3000 | silence after which a host's replicas leave their views |
| `cold_start_timeout_ms` | 30000 | the wait for the seventh host |
| `max_clock_skew_ms` | 500 | |
| `max_transfers_per_host` | 8 | the joiners at which further rebuilds wait |
| `control_bytes_per_s` | 50000000 | what one host may send |
| `segment_bytes` | 2 MiB per shard, up to 10 MiB | a quarter of a segment file; about the records between two snapshots |
