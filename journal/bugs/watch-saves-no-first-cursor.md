# `watch --groups` saved no cursor before its first batch

Suspected from the source by an independent tester (a model). Another showed it with the script `clients/watch-saves-no-cursor-before-first-answer`. Fixed.

**Symptom.** `watch --groups all --cursor FILE` printed `following as`, and ended before any group had answered or was reported as unreachable. Its restart began at the present, without a `gap` for the events in between.

**Cause.** An empty file means a new subscription. [The same fix in `serve`](resume-loses-alarms-of-omitted-group.md), an id before the first event, had no counterpart here.

**Fix.** It saves its starting cursor once the subscription is accepted, before that notice. `watch` for one group already printed its notice after its first save.
A Java program owns its storage, so the manual tells it to do the same.

**Cost.** One more write of the file at each start. The gap counts all earlier events of its group.

**Test.** `StreamInterfacesTest.watchThatEndsBeforeItsFirstLineResumesWithAGap` failed before.
