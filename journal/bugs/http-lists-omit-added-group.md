# The HTTP lists omitted an added group in silence

Found by an independent tester (a model). Fixed.

**Symptom.** After `group add`, `GET /v1/alarms` gave 200 and no entries, while the added group had an active alarm. `watch --groups all` said nothing either.

**Cause.** [The fix for `alarm list`](list-omits-groups-in-silence.md) changed only the command line's lists.

**Fix.** The lists of all groups and `GET /v1/groups` have the key `missing_groups`. The status stays 200, since a console may be meant to have only some groups. `serve` and `watch --groups all` name them on
standard error. An event stream gets no new kind of event, which programs would not expect.

**Cost.** `watch --groups all` fetches the placements once a minute, which takes 7 handshakes for each cell.

**Tests.** `AssignedSubstationTest.httpListNamesAnAddedGroupThatTheBundleLacks` and `watchNamesAnAddedGroupThatTheBundleLacks`, and the script `clients/http-lists-omit-added-group`.
