# A benchmark that notices more

A run passed with a crashed correct replica, an overdue or skipped rebuild, or an attack that acted once. No subscriber
read the `GROUP` stream, and substations did not claim their commands.

## What excuses a failure

The old rule excused an incarnation for ever once any fault had touched it, and a crash that a rebuild followed.
A fault now excuses only the time in which it held the slot. An attack on a predecessor ends with its removal, so
it does not excuse the successor's slow rebuild.

## What "throughout its time" means

A count of actions per second cannot be required, since rebuilds remove attackers and some kinds only react.
The hosts instead measure the longest time in which a hostile member's count stood still. With 60 messages a second
in a group, that was at most 1.2 s for each kind, because of the report interval of 1 s, and 2.0 s for `censor`.
The limit is 5 s.

The check found an ineffective attack in its first run. Together with `garbage`, `forge` did nothing for 5.3 s:
clients had dropped the link before it had a request to alter. `garbage` now spares clients until one has arrived.

## The group stream

One console per group subscribes, after the state is loaded. More would check nothing new, since the stream is compared
with the senders' answers and the wormholes' audit logs, not with another subscriber.

The subscriber and the claims are real load, so figures from before this change are not comparable. In one pair of runs
of one group at 25,000 messages a second, release 0.1.0 took 0.225 ms of CPU and 3.9 kB a message, and the new
benchmark 0.287 ms and 5.2 kB. That pair also differs by the product's other changes.
