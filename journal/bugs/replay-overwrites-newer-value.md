# A replay with an older time tag overwrote the newer value

**Found by.** An independent tester (a model), on a real cell with a scripted outstation.

**How it showed.** The standby committed `on`, and the outstation then replayed the hung gateway's `off`. The
point read `off`, and a protection alarm became inactive for good.

**Cause.** `PointDeriver` ordered values by connection alone. It used the time tag only for the label.

**Fix.** Until the connection has settled, a report whose unambiguous tag precedes the point's is a
`late_alarm` or `late_update`. The clock may have been set back instead, so a contradicted value becomes
`not_topical`, and the next polled value raises a labelled alarm, which corrects the entry in either case. A
possible replay that no tag orders (no tag, an equal one, or after an interrogation) is stored as before, but
ends no alarm.

**Tried.** The first version took the `not_topical` flag of an upgraded row for a contradiction, and raised a
false alarm. `GridMigrationTest` caught that.

**Cost.** After a clock is set back, values of an unsettled connection wait up to 40 s for the interrogation.
An alarm that ends in that time can stay active until then, or until the next report if no interrogation
covers the point. A replay that no tag orders can still replace a value, with `not_topical`: the frames do not
tell it from a change.

**Test.** `ValueOrderTest`, and `OrderOracle` in `SeededGatewayTest`, which fails 10 of the first 57 seeds
without the fix.
