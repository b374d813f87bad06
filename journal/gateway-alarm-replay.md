# A replayed alarm is recognised from fingerprints in the group

## Problem

An outstation sends its unacknowledged events again on the next connection, and IEC 104 gives them
no identifier. The gateway acknowledged up to t2 after the commit, so a restart repeated alarms.
With 480 alarms and 8 stops at random moments, half of them SIGKILL, consoles got 502 with time tags
and 505 without.

## Options

They were compared by their failure cases. Only the last was built, together with the first.

| option | fails when |
| --- | --- |
| acknowledge at once, and drain on SIGTERM | a kill or a cable fault falls between the commit and the acknowledgement |
| acknowledge before the commit | the same kill loses the alarm |
| drop an event that equals the point's value | the replay is on, off; or a point reports only on |
| drop an event that equals any recent one | a new on, off without time tags is lost |
| fingerprints, and a committed count of acknowledged ones | see the last paragraph |

In the same test, one run each, consoles now got all 480, once and in order, with and without time tags.

Three details follow from failure cases:

- A written S frame may never arrive. A test frame follows it, and only its confirmation advances the
  acknowledged count.
- One request can expire while the next commits. The replay would then put the older alarm last, and
  would not match as a sequence. The group accepts alarms only with consecutive numbers.
- A replay is a suffix of the unacknowledged alarms, with an unknown start. A match of its beginning
  is held, unacknowledged, until it reaches the end, deviates or times out. Dropping each match at
  once would lose a new "on" after an unacknowledged on, off.

An interrogation raises the alarm of a change that no event reported. It can overtake the buffered
event of that change, so an equal event within 30 s is published without a second alarm.

Two cases remain. After a break between the outstation's receipt of an acknowledgement and the commit
of the count, new events without time tags that equal the last ones are indistinguishable from a
replay. They are dropped, and the interrogation corrects the value. And a kill between an
interrogation's alarm and the event that it overtook raises that alarm twice.

Both were changed later: see [B2](bugs/b2-new-alarm-taken-for-replay.md) and
[B10](bugs/b10-alarm-twice-after-restart.md).
