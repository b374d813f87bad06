# The split of the modules

**Problem.** A fix to the gateway changed the replicated application's digest, the store could not be used without a replica, and `deployment` held both the authority's tools and the root launcher.

Three dependencies did not fit the planned modules:

| conflict | choice | alternative |
| --- | --- | --- |
| The host reads the status, and monitoring's HTTP server ran in the host's sandbox. | `SandboxedServer` moved to `host`, which depends on `monitoring`. | Leaving the status in `host` would make the dashboard depend on the launcher. |
| `Decoder.getSlot` needed the group's size. | `Thresholds.readSlot` | Moving `Thresholds` would put the protocol into `base`. |
| The instrumenter used the provisioning's file utilities. | `Jars` moved to `worker`. | `base` is on the wormhole's class path, so it takes nothing that the wormhole does not need. |

**Wrong guess.** Moving a class looked free of effects on data. But an application can serialize `UnseededRandom` into its rows, so that class keeps
[its old package](bugs/serialized-random-of-0.2.0-is-refused.md). Stored jars name the moved codecs too, and the upgrade rewrites them.

## The grid's client, and the internal packages

A fix of the console's code changed the replicated application's version, since one jar had both. The application now has `gridcast-grid-application`. The client kept the artifact `gridcast-grid`,
which depends on it. The other way round, every Maven program with a `GridClient` would have needed a new dependency.

`client` has one public package, and `internal` ones for requests, streams, leases and links. `replica.execution` is divided by the sections of the state. Members that those packages share had to become public,
so the client's Javadoc and `PublicApiIT`'s baseline omit `internal`.

## Comparing the Java interfaces

No release is in a Maven repository, so japicmp's plugin has nothing to resolve. Building the release's commit needs the git history, which an unpacked source tree lacks.
The documented types are therefore saved in one jar, and a test calls japicmp's library. Its first run flagged about 45 types, nearly all for the moved `Encoder` and `Decoder`, so
members that name those are left out. Between 0.2.0 and 0.3.0 it found two removed constructors that the changelog lacked: `MessagePosition`'s and `GatewayLeaseState`'s.

## Rules in detail

### The wormhole's packages

| package | job |
| --- | --- |
| `api` | the interface to replicas, in the module `wormhole-api` |
| `log` | the cell log: elections, replication, snapshots, cold start. `Consensus` holds the term, the role and the commit index, and does no I/O |
| `core` | shard state, tallies, the rebuild schedule, the local replicas; no I/O |
| `link` | the frames of the host link, and its rules for an untrusted agent; no I/O |
| `process` | sockets, files and signing |
| `admin`, `config` | the export of its state, audit events, and the reading of configuration and keys |

Code that a running wormhole never needs is in `wormhole-admin`. That includes the formatting of a data directory, for a new
cell or an upgrade. Those classes share the wormhole's packages, so that they use its encoders. The tests of whole cores are there too, since they read the status.

### Modules and their dependencies

Dependencies point inward, and `ArchitectureTest` checks that.

| module | contents | depends on |
| --- | --- | --- |
| `api` | the `StateMachine` interface | nothing |
| `base` | codecs, digests and clocks | the JDK |
| `wormhole-api` | the wormhole's interface: calls, entries, views | `base` |
| `wormhole` | the trusted component | `wormhole-api` |
| `wormhole-admin` | the wormhole's admin client, its status and alarms, the parsing of its audit log, and the writing of its configuration and first cell log | `wormhole` |
| `protocol` | frames, cryptography, TLS transport | `api`, `wormhole-api` |
| `storage` | the state store, checkpoints, state transfer | `protocol` |
| `worker` | instruments, loads and runs applications | `api`, `base` |
| `replica` | ordering, sessions, streams, and the rounds of [verified execution](../docs/concepts/protocol.md#verified-execution) | `storage`, `worker` |
| `client` | reply voting, leases, subscriptions | `protocol` |
| `grid-application` | the bundled application and its messages; its digest is the replicated version | `protocol` |
| `grid` | the client of that application | `client`, `grid-application` |
| `testkit` | runs an application or extension in a [unit test](../docs/tasks/applications.md#calling-and-testing) | `grid`, `replica` |
| `gateway` | the IEC 104 [gateway](../docs/concepts/gateway.md) and [server](../docs/tasks/iec104-server.md) | `grid` |
| `json` | the JSON and text forms of the grid's messages | `grid` |
| `http` | the [HTTP interface](../docs/reference/http.md), on Jetty | `json` |
| `provisioning` | inventories, bundles, images and the list of clients | `wormhole-admin`, `replica`, `grid` |
| `monitoring` | status, metrics and the dashboard | `provisioning` |
| `host` | starts, isolates and limits a host's processes; `host.agent` supervises the replicas | `monitoring` |
| `upgrade` | the offline [conversion](../docs/tasks/upgrade.md) of an earlier release's data | `host` |
| `cli` | the `gridcast` command | `gateway`, `http`, `upgrade` |
| `hostile` | hostile replicas and clients | `host` |
| `simulator`, `bench` | the `simulate`, `bench` and `demo` commands; on no other command's class path | `hostile` |
| `audit` | an [independent](../docs/tasks/testing.md#the-audit) recorder and checker | `grid`, `hostile` |
| `fuzz` | the [fuzz targets](fuzzing.md) | `cli` |
| `test-support` | `@ExpectedFailure`, for the [tests of open bugs](../docs/tasks/testing.md) | JUnit |
| `examples` | a sample [application](../docs/tasks/applications.md) with its client, and an [extension](../docs/tasks/extensions.md) | `grid` |

### Cores and processes

`WormholeCore`, `ReplicaCore`, `LsmService` and `ClientCore` hold the protocol. They have no socket,
file, thread, clock or random source of their own, so the simulator runs the same code as the
processes. In a process, one thread owns each core. A replica's ordering thread works in [rounds](round-pacing.md#rules-in-detail).
Its accepted links have [two further cores](io-threads.md). The batch log's writes, checkpoints and state transfer run on other threads. A wormhole has a writer thread for each of [its two files](commit-path.md).
