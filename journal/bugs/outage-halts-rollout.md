# An outage was blamed on a correct image

**Found by.** An independent tester (a model).

**How it showed.** All hosts failed while a replica was starting on the new image. After 17 minutes the rollout halted
with `JOIN_TIMEOUT`.

**Cause.** The join timeout counted the outage, and struck before the hosts had reported their restarts.

**Fix.** The timeout begins again after the coordinator's host has lacked a coordinator for a host timeout. A joiner of
an earlier boot ends with `HOST_RESTARTED`.

**Cost.** A stalled joiner is restarted later after an outage.

**Test.** `RolloutTest.outageDuringTheFirstJoinOnANewImageHaltsNoRollout`, for a restart and for a partition.
