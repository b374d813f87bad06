# Fuzzing

## Problem

Every parser is ours, and most read bytes from a member or client that may be hostile. One uncaught
exception there lets one attacker stop all correct replicas.

## Design

- **One `FuzzTarget` record, two drivers.** Jazzer's JUnit mode would need one annotated method for each
  target and only replays stored inputs in a normal build. With plain Jazzer and a small seeded mutator,
  the build runs the same targets in about 3 s with no agent. Only this design was built.
- **Seeds by reflection** over the sealed frame types, so there is no binary corpus to go stale. The build
  fails if a target refuses its own seed.
- **Checksums and signatures are computed by the target**, or faked (a signature is valid if it starts
  with 0). Otherwise mutations never reach the parser behind them.
- **Allocation** is read from the thread's allocation counter. An excess must occur three times in a row,
  because class loading allocates on the first run of a path.

## Findings

| Target | Finding | Found by | Who can trigger it |
| --- | --- | --- | --- |
| `grid-update`, `grid-event` | a time flag with the time 0 was accepted, so a message had two encodings | mutator; Jazzer in 548 executions | any client; harmless, since all replicas decode alike |
| `inventory`, `workload` | tomlj 2.2.0 throws `AssertionError` on a control character in a header's comment, which the command printed as a stack trace | Jazzer only | an operator's file |
| `workload` | tomlj throws `NullPointerException` on a broken inline table | Jazzer only, once the first was caught | an operator's file |
| `log-commands` | `ClassCastException` for a command that nests the wrong call | mutator; Jazzer in 1,210 | only a wormhole, behind the HMAC |
| `snapshot-state` | an empty offset table was accepted; the fix also bounds an array allocated from an unchecked length | mutator; Jazzer in 479 | only a wormhole or its disk, behind a CRC |
| `tree-node` | `IndexOutOfBoundsException` on a bad field length | mutator; Jazzer in 4 | nobody: the digest is checked first |

The parsers that face hostile replicas had no finding. The ones that failed were mostly those whose
input is trusted, and so had been written without checks.

## Wrong guesses

- 64 KiB was too little for `audit-line`: under Jazzer an 87-byte input allocated 93 kB. That is probably
  Jazzer's regex hooks, and it was not profiled. The target now has 1 MiB.
- The file targets ran 800 inputs a second. Replacing the scratch file instead of truncating it, together
  with the optimizing compiler, gave 11,000 for `replica-config`. The two changes were not timed apart.
- `WormholeConfig.read` resolves host names, so fuzzing it would send DNS queries. Its target overrides
  the addresses, which leaves their syntax unfuzzed.

## Executions

Jazzer 0.30.0 on JDK 17, 6 targets at a time on a busy 32-core machine: `fuzz/run 12 6`, then 25 s for
each target once or twice more. That is 147 million executions, but under 65 s for any target. The two
stateful targets rebuild their cores for each input and got very few: they need hours, not a minute.
`workload` stopped at a finding in both of its longer runs, and has not run since the second fix.

| Target | Executions | Edges |
| --- | ---: | ---: |
| `admin-request` | 5670751 | 106 |
| `admin-status` | 1055009 | 234 |
| `audit-line` | 1030336 | 66 |
| `batch-segment` | 1241497 | 121 |
| `batch` | 3178243 | 130 |
| `client-bundle` | 235835 | 142 |
| `client-frame` | 7517213 | 155 |
| `control-frame` | 1322423 | 180 |
| `grid-apply` | 600747 | 807 |
| `grid-event` | 4121785 | 262 |
| `grid-query` | 3376163 | 168 |
| `grid-update` | 4823197 | 236 |
| `iec104` | 4095758 | 316 |
| `inventory` | 176882 | 282 |
| `json-lines` | 446574 | 370 |
| `link-framing` | 1306079 | 53 |
| `log-commands` | 5942061 | 194 |
| `log-record` | 14863272 | 94 |
| `log-segment` | 1959172 | 252 |
| `node-request` | 1724122 | 67 |
| `node-response` | 8868507 | 27 |
| `peer-frame` | 14810238 | 88 |
| `replica-config` | 291401 | 94 |
| `replica-core` | 31265 | 3133 |
| `replica-frame` | 6357969 | 184 |
| `request` | 5232487 | 136 |
| `snapshot-header` | 13022575 | 75 |
| `snapshot-state` | 2058491 | 202 |
| `tree-node` | 9456086 | 68 |
| `workload` | 96869 | 277 |
| `wormhole-call` | 14151990 | 99 |
| `wormhole-config` | 86013 | 164 |
| `wormhole-core` | 8654 | 2009 |
| `wormhole-keys` | 334265 | 80 |
| `wormhole-notice` | 7956708 | 131 |

## Rules in detail

### Properties

Every target throws only its declared exceptions, and allocates at most a fixed amount plus 256 bytes
for each input byte. The fixed amount is 64 KiB for a binary frame, and larger for text parsers and
stateful targets, where it catches only gross excess.

| Targets | Further property |
| --- | --- |
| `wormhole-call`, `wormhole-notice`, `control-frame`, `log-record`, `log-commands`, `client-frame`, `replica-frame`, `group-origin`, `placement`, `peer-frame`, `request`, `batch`, `piece-request`, `manifest`, `shard-manifest`, `compaction-record`, `grid-update`, `grid-query`, `grid-event` | an accepted input encodes back to the same bytes |
| `multiplexed-link` | no closed channel has an event, and the link closes with its last channel |
| `admin-request`, `admin-status`, `audit-line`, `snapshot-state`, `inventory` | an accepted value survives a round trip |
| `log-segment`, `snapshot-header`, `client-bundle`, `fleet-cursor`, `table` | none; the target computes the checksums, so that mutations reach the parser behind them |
| `wormhole-config`, `wormhole-keys`, `replica-config`, `roster-file`, `counters-file`, `workload`, `tree-node`, `piece-response` | none |
| `block-file`, `pack` | only the original bytes pass as a file of that digest |
| `link-framing` | the frames do not depend on how the stream is cut into reads |
| `batch-segment` | a predecessor's log yields the right batch or none |
| `iec104`, `json-lines` | each update that is produced is one that the group can decode |
| `iec104-server` | a master's input closes no other connection; its commands reach the application |
| `grid-apply` | a sequence of messages gets only rejections or decodable results, within the API's size limits |
| `replica-core` | under a hostile member and client, the replica never throws, votes in another view, sends a malformed frame or accuses another member |
| `wormhole-core` | under any calls from two hostile replicas, 7 wormholes agree, commit no batch of theirs, exclude no correct member and keep committing |

Jazzer's inputs are at most 16 KiB, and a stateful script has at most 64 steps of 255 bytes, so the
behaviour at the size limits is left to the unit tests and the simulator. Not fuzzed: the client core's
state machine, the records of a released `state.dat`, the control channel's authentication header, `host.toml`,
and the cursor file of `watch`.

### Adding a target

Add a `FuzzTarget` to one of the lists that `FuzzTargets` joins. For a record type with `readFrom`,
`FuzzTarget.createCodec` is enough: `Samples` builds a seed for each record of a sealed type.
