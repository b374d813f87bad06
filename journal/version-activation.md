# Version activation and checked pins

## The problem

Each replica ran its image's application from its start. With 3 slots rebuilt, 3 new replicas were enough
for a client to accept a reply, while 4 old ones rejected the same message and committed their checkpoint.
Of 598 acknowledged writes, 191 were lost. A pin was also checked on one host only, and an image whose
application threw in its constructor took every group down to 4 members.

## Decisions

| question | options | choice |
| --- | --- | --- |
| What is a version? | A counter needs 8 bytes, and an image is a range. But a restored administrator's directory gives one number to two jars. A digest needs a list. | The jar's digest. 16 take 512 of a record's 1,180 bytes. Going back needs no special case. |
| Who knows that a slot has it? | The replica could say so, and then block it. | The cell log, which records each launch's image. |
| When is it activated? | When all slots run the pinned image, or when all have the version. | The second: going back then takes one commit instead of 21 minutes. |
| Where does a joiner learn its version? | From the checkpoint, or from the welcome. | The welcome. A replica that lacks it exits before it fetches any state. |
| What proves that a host can start an image? | The wormhole could run a trial group, which is more trusted code and runs at real-time priority. | The stamp that `image prepare` writes after its trial group. Halting covers what the trial misses. |
| What does a halt do to rebuilds? | Stopping them breaks the exposure bound. | They continue, on images that have worked. |
| How does `dev` change builds? | A wormhole option that pins at boot, or a pin and a restart of the hosts. | The restart: no trusted code, and production's path. |

## What failed

- The first fallback was the slot's own last working image. Simulator seeds 78 and 95 never converged after a
  halt, with a slot left on the faulty image. A slot that has no usable image of its own now takes another slot's.
- Fixing a group's first version at the first pin would make an application that never started necessary for
  every replay. Taking the pinned version at the first join failed too: a pin between the first launches and
  that join named a version that the joiners lacked. It is now the first joiner's own version.

## The trade-off that remains

A halt at the first failure lets a hostile replica on the new image stop a rollout, since the wormhole cannot
tell its exit from a faulty image's. Waiting for 3 failures in one group would prove the image faulty, but
would cost every group 3 failed rebuilds. So the default halts, and `--ignore-failures` overrides it.

`model/version_activation.pml` holds in 200,028 states, and fails without any one of five rules. It does not
model the halt; the simulator's `ROLL_OUT_IMAGE` fault does.
