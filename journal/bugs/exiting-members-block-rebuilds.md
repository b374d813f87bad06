# Hostile members blocked a host's rebuilds by exiting in turn

Known from the design in [make-before-break](../make-before-break.md), and reproduced in a simulated cell by a developer (a model). Fixed.

**Symptom.** Six hostile replicas of one host restarted, claimed progress for almost T_D, became members and exited again. An ordered rebuild of another group kept waiting.

**Cause.** Each restart counted against the host's transfers for a new period, and restarts are never held back, so they overtook every waiting rebuild.

**Fix.** A restart that began while the host was already refusing a rebuild does not count, unless a fault of the host caused it. A rebuild then waits only for the joiners that came first.

**Cost.** A host whose correct members crash while a rebuild waits can run more joiners than `transfers_per_host`. Such restarts have most of their state on disk.

**Test.** `RebuildTest.membersThatKeepExitingDelayAnOrderForAtMostOneDeadline`, which failed before.
