# After an upgrade from 0.1.0, a gateway's old values read as good

**Found by** an independent tester (a model).

**How it showed.** Breaker positions from before the upgrade had no quality flag, without any gateway and beside a disconnected one.

**Cause.** The gateway of 0.1.0 published like any program, so the upgrade left its rows alone.

**Fix.** Every numbered point of a 0.1.0 state becomes an unverified reading, which the next update of any publisher replaces.

**Rejected.** An option that names the gateways' substations would leave the wrong answer to whoever forgets one.

**Cost.** A program's numbered points are also `not_topical` until their next update, and each row grows by about 50 bytes.

**Test.** `StateMigrationTest.numberedPointsOfTheFirstReleaseAreNotTopicalUntilTheirNextUpdate`, and `UpgradeIT`.
