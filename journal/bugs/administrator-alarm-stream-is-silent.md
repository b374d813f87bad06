# `serve` gave the administrator an alarm stream without alarms

Found by an independent tester (a model). Fixed.

**Symptom.** With the administrator's bundle, `GET /v1/events?stream=alarms` had the status 200, and never an event.

**Cause.** That stream is the one of the client's role, and alarms go to consoles. `watch` checked the role, and `serve` only told substations from the rest.

**Fix.** It gives 403. `FleetClient` still accepts `StreamId.ROLE` for any role, since an application may broadcast to each. It has no cost.

**Tests.** `StreamSelectionTest.httpRefusesAlarmsToTheAdministrator` failed before. The script is `clients/administrator-alarm-stream-is-silent`.
