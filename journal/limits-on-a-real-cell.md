# The limits, checked on a real cell

| promise | check | result |
| --- | --- | --- |
| A changed limit takes effect when the fourth slot joins with it | `state_mib` was raised from 64 to 96 on one host after the other. After each restart a substation wrote until it was refused. One run. | Held: the refusals named 64, 64, 64, 96 and 96, and the group stayed healthy. |
| A shared stream keeps its newest events | Bursts of 14 successive senders on the default stream. | [Broken, and fixed](bugs/stream-drops-newest-events.md): 3 of 48 probes had a gap before, and none after. |
| A retry beyond 4 MiB of stored replies has an unknown outcome | A packet filter dropped the replies to 64 updates, and the client was paused while another process of its identity stored 6 MB of replies. One run. | Held: all 64 failed with `OutcomeUnknownException`, and the counter read 64. In other runs a reply of up to 4 KiB was kept, and its retry got the result. |
