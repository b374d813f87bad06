# One hostile replica halts a rollout

**Fixed.** Found by a developer (a model), by reading, and reproduced on the wormhole's cores.

**How it shows.** An attacker takes a slot's first incarnation on a newly pinned image before it has joined, or makes it crash three times right after. The cell raises `rollout_halted`, and the other
slots keep the old image, with the flaw that the rollout was to remove, until an operator pins again with `--ignore-failures`.

**Cause.** Up to that exit, the wormholes see what a faulty image produces. The manual promises that the first such failure halts the rollout, and
`RolloutTest.haltsAtFirstSlotThatFailsBeforeOrAfterAdmission` requires that no second host starts the image. The expected failure below has the same events up to the exit, and requires the opposite.

**Tried and failed.** `Rollout` kept a mask of the hosts on which the pinned image had failed, and halted at the third, one more than the attackers can own. On the
wormhole's simulated cores, with one group:

| case | result |
| --- | --- |
| one hostile exit | the rollout completes, and the test below passes |
| one attacker, who takes the first incarnation on 3 hosts in turn | it still halts, with the new image in 2 of 7 slots |
| an image that always fails, before or after admission | it starts on 3 hosts and not 1, so both cases of `haltsAtFirstSlotThatFailsBeforeOrAfterAdmission` fail; the group keeps at least 6 members |

The bound of 2 holds at each instant, not over a rollout, so no threshold removes the attack. The change gave up the promise that the first failure halts, and was undone.

**Test.** `RolloutTest.oneHostileExitDoesNotKeepTheOldImageInTheOtherSlots`, which was expected to fail.

**Outcome.** A failure now returns only its own slot to the old image, so there is no threshold for an attacker to reach. That alone left a second attack: a slot that always
falls back prevents the activation. So no slot falls back once 4 members run the image. The first version checked that when it recorded the failure; a slot that then provoked only reactive
rebuilds would never have tried again, so the check is made at each launch. The price is that a faulty image starts once in every rebuild until it is replaced.
`haltsAtFirstSlotThatFailsBeforeOrAfterAdmission` became `returnsEachSlotFromAnImageThatFailsBeforeOrAfterAdmission`, which requires 6 members and at most one slot on the faulty image at all times.
