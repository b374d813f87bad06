# A replayed scan with NT repeats an alarm

**Found by.** An independent tester (a model), on a `gridcast dev` cell. It is a regression of `29ec5dd4`.

**How it shows.** A replayed scan with NT causes an unflagged duplicate alarm after a takeover.

**Cause, by reading.** publishObjects accepts it as equal to the stored reading; the interrogation then differs.

**Fix and test.** Neither exists, for lack of time.

**Outcome in 0.4.0.** Such an alarm now always has `possible_repeat`. IEC 104 cannot tell a queued value from a change. See [the gateway as a pipe](../gateway-pipe.md).
