# `GridcastCellDown` resolved after a day of outage

Suspected by an independent tester (a model), from the rules, and reproduced with `promtool`. Fixed.

**Cause.** A target that is down exports no `cell` label, so the rule took the list of cells from the last day's samples.

**Fix.** The recording rule `gridcast:target_cell` repeats a target's cell for as long as that target is configured and down. A cell
that is removed from the targets therefore also stops alerting at once, and not after a day. It costs one series for each host.

**Test.** The last case of `packaging/prometheus/alerts-test.yml`, which failed before.
