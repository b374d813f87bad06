# One hostile replica halts a rollout

**Open.** Found by a developer (a model), by reading, and reproduced on the wormhole's cores.

**How it shows.** An attacker takes a slot's first incarnation on a newly pinned image before it has joined, or makes it crash three times right after. The cell raises `rollout_halted`, and the other
slots keep the old image, with the flaw that the rollout was to remove, until an operator pins again with `--ignore-failures`.

**Cause.** Up to that exit, the wormholes see what a faulty image produces. The manual promises that the first such failure halts the rollout, and
`RolloutTest.haltsAtFirstSlotThatFailsBeforeOrAfterAdmission` requires that no second host starts the image. The expected failure below has the same events up to the exit, and requires the opposite.

**Not built.** Halting only at the third failed slot of a group would give up that promise, and would not remove the attack. The bound of 2 holds at each instant, so an attacker can take
three first incarnations one after another. It would also start a faulty image in 2 slots of every group, and after an order or an exclusion such a slot has no member meanwhile.

**Test.** `RolloutTest.oneHostileExitDoesNotKeepTheOldImageInTheOtherSlots`, expected to fail.
