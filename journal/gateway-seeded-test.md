# Testing the gateway on simulated time

**Problem.** The gateway's tests took 7 minutes, mostly waiting for real timers, and each covered one case that a tester had found. Five known issues came from
earlier fixes. The redesign had a model in Python, but nothing tied the Java code to it.

**Decision.** Run the shipped gateway core, grid application and outstation in one thread, under the model's variants and oracles. Scripted scenarios use the same harness,
so each also passes the oracles. A model that did not write the gateway or the application wrote the tests from the design's rules.

| tests | count | time, on a shared machine |
| --- | --- | --- |
| scenarios | 149 | 3 s |
| seeds in CI | 500 | 25 s |
| injected defects | 14 | 9 s |

## How an alarm is tied to its change

The model carried a change id in each value. A real frame has no room for one. Unique values would identify a change, but would remove the equal pulses that caused
most old bugs. So the oracle records what the outstation sent on each connection, and requires the n-th report alarm of that connection's lease to be its n-th report.
That also checks order, and that no frame is acknowledged before its alarm.

## What the seeds found

The model acquired leases and claims atomically, and had no pause or stall. Both findings were in such gaps.

| seeds | finding | fix |
| --- | --- | --- |
| 34 and 5 more of 500 | A command's timeout paused while its connection closed, so its result came up to 1.25 s late. | It runs on. |
| 6686, alone in 12,000 | A gateway was paused between its acquisition and STARTDT. The late frame stopped its successor's data transfer. Test frames were still confirmed, so stale values stayed good, without end. | The lease fences STARTDT. |

The fence cannot stop a frame that the network holds while the sender is suspended. A scenario for that still showed stale values without end. Reconnecting after any
unanswered interrogation would reset a mute outstation for ever. So only a connection with an unclean predecessor reconnects, if nothing follows its second interrogation for 15 heartbeats.
That bounds the case to about 55 s.

After these fixes, seeds 0 to 29,999 passed: 5.7 million reported changes, 1.9 million commands and 276,000 faults.

## Where the test was wrong

- **Progress.** Seeds 193, 196, 203 and 449 never operated. With k = 3, a round trip of 0.6 s and 60 frames of telemetry ahead of it, each confirmation left the outstation over
  10 s after its select. The design says that such a select must not operate. The oracle now measures that delay at the outstation. It ends the telemetry only if every confirmation
  was too late, and then still requires the execute. About 1 seed in 200 runs that long.
- **Telemetry.** Unlike the model, the first workload buffered its saturating telemetry in the standby's event queue, which overflowed or drained too slowly in 15 of 12,000 seeds.
  It now follows the model. Scans of alarm points are still buffered.
- **Pauses.** A stop resumed a paused gateway one tick later than the oracle assumed, which counted 24 results as late.

## Do the oracles detect a broken rule?

Switches in the product would be the simplest way to show that, but would ship. CI instead injects 14 defects at the gateway's ports. The model's 16 mutations were also applied once
to the Java sources, each for seeds 0 to 499:

| mutation | failing seeds, for the oracle with the most |
| --- | --- |
| acknowledge before the commit | 500 |
| no spool | 13 |
| no index check | 132 |
| refuse late records | 76 |
| drop possible repeats | 454 |
| withhold polled values until settled | 477 |
| no label on a polled alarm | 500 |
| no marker for untagged reports | 103 |
| no settling | 106 |
| stamp a heartbeat at its commit | 43 |
| heartbeats ignore the window | 185 |
| no second interrogation | 5 |
| N(R) alone attributes a confirmation | 129 |
| trust the first write on a connection | 56 |
| an unattributed select loses its selection | 262 |
| feedback without a later heartbeat | 0; the scenario `feedbackIgnoresPositionWhoseChangeWaitsBehindBacklog` detects it |

One injected defect was a wrong guess: passing interrogated values off as scans failed no seed, since a settled connection's scans verify a point too.

## The outstation

It shares `Asdu` and the time tag's encoding with the gateway, and has its own link layer, so that an error in sequence numbers cannot cancel out. j60870 checks each side separately.
It could not be the shipped outstation: it is under the GPL, and has its own threads and timers.

## Rules in detail

`SeededGatewayTest` runs the shipped gateway core, grid application and [outstation](../docs/tasks/gateway.md#try-it-without-hardware) in one thread, on simulated time.
There are two gateways and one copy of the group's state, so replication is not part of it.

    mvn -Dquick package -pl gateway -am -Dsurefire.failIfNoSpecifiedTests=false \
      -Dtest=SeededGatewayTest -Dgateway.firstSeed=500 -Dgateway.seedCount=2000

`mvn verify` runs seeds 0 to 499. A failure prints its seed and the path of a trace. Seeds 0 to 29,999 pass, at about 18 seeds per core-second.

A seed selects the outstation's variant, the gateway's options for commands, and idle, bursty or saturating telemetry. For 180 s it then injects faults:

| part | faults |
| --- | --- |
| a gateway's process | kill, power loss, stop, pause, and a stop during an outage |
| its connection to the outstation | reset, silent cut, stall |
| its link to the group | an outage of one link or of both; requests that are delayed, reordered or refused |
| its spool | a full disk, I/O errors |
| the outstation | refused, slow and unanswered commands; steps of its clock |

Seven oracles compare what consoles see with what really happened at the outstation:

| oracle | it checks that |
| --- | --- |
| lost alarm | each report raises its alarm, in order, before its frame is acknowledged; no buffered event and no received pulse is missing at the end |
| invented alarm | each reported alarm has a frame, and no change has two alarms without `possible_repeat` |
| stale good value | a value that reads as good was true within the last 4 s |
| older value | unless the outstation's clock steps, a point never returns to a report with an older time tag |
| false alarm entry | an entry counts each alarm; it is active while the point or its newest committed change is abnormal, and inactive at a good normal value |
| false result | a command is written at most once, in order and before its expiry; its result is on time, and true unless it is `unknown` |
| no progress | after the faults a select-before-operate executes, every command has a result, and the points become good and true |

Without an event buffer, unacknowledged frames may be lost in a kill, or in a stop whose spool failure was logged.
`OracleSensitivityTest` injects 14 defects, and expects the matching oracle to detect each.

The `*ScenarioTest` classes beside it script single cases under the same oracles, such as a damaged spool file. `InteroperabilityTest` runs the gateway over TCP against
j60870, an independent implementation, and `OutstationCommandTest` does the same for the outstation. j60870 is under the GPL, so only tests use it.

## Scripts that tests replace

Five of the testers' scripts for 0.2.0 assume the earlier design. These tests check the same cases, under the oracles too:

| script | why it is outdated | replacement |
| --- | --- | --- |
| b12-copy-of-confirmation | It declares `--confirmations single` falsely. | `ConfirmationScenarioTest.copyBeforeRefusalGivesUnknown` |
| b19-good-quality-after-kill | It reads the stream after 14 s, where 20 s are promised. | `QualityScenarioTest.pointIsNotTopicalWithin4SecondsOfKill` and `groupStreamShowsPointsOfOnlyGatewayAsNotTopicalAfterKill` |
| double-transmission-two-alarms | It ignores labels. | `AlarmScenarioTest.labelsSecondTransmission`, and `PointDeriverTest.doubleTransmissionHasOneUnlabelledAlarmInAnyOrder` |
| replay-after-interrogation-raised-twice | It ignores labels, and replays after each test command. | `AlarmScenarioTest.labelsReplayThatFollowsInterrogation` |
| replayed-scan-raises-false-alarms | It ignores labels. | `AlarmScenarioTest.labelsScansThatSecondQueueReplays` |

A second reader (a model) compared them with the reasons above. One was weaker than the promise: it waited 30 s for the stream, and now waits 20 s.
That reader also ran seeds 0 to 59 on the application from before the fixes of late and replayed reports: 9 failed with an older value, and 1 with a false alarm entry.
