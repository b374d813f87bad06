# Lowering `rebuild_interval_s` removes members before their successors are ready

Found by an independent tester (a model). Unchanged: the exposure bound requires it.

**Symptom.** After a change from 180 to 9 s, members older than the new bound were removed, down to 4 in the view. No write was lost. Until the
successors have joined, 2 silent members would stop the group.

**Why it stays.** A member whose age reaches 7 × interval + T_D must be removed if 4 others remain. These members are past that age as soon as
the new interval applies, so any grace period for them would break that promise, and `status` would report a bound that does not hold. No
alternative was built. `docs/tasks/deployment.md` now states the effect beside the setting.
