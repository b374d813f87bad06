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

## Comparing the Java interfaces

No release is in a Maven repository, so japicmp's plugin has nothing to resolve. Building the release's commit needs the git history, which an unpacked source tree lacks.
The documented types are therefore saved in one jar, and a test calls japicmp's library. Its first run flagged about 45 types, nearly all for the moved `Encoder` and `Decoder`, so
members that name those are left out. Between 0.2.0 and 0.3.0 it found two removed constructors that the changelog lacked: `MessagePosition`'s and `GatewayLeaseState`'s.
