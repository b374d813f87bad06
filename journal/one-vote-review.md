# Review of one kind of vote, the thin wire format and the shared flush

Someone who wrote none of that code read it, and turned each suspicion into a test. No random seed had found these.

| fault | effect | fix |
| --- | --- | --- |
| `CompactSubmit` was bounded before its expansion, not after | one request of a client got a correct member excluded for bad data | bound the expanded body |
| a slot's links could be exchanged while a frame was handled | 2 hostile members and an attacker on the network had a forged event delivered | count a frame only for its own link |
| the coordinator took reports from a host of a replaced history | one vote raised the tally's void index, and the group committed nothing in that term | drop reports of a diverged log |
| each large event had a timeout of its own | a primary that stayed within each fell behind without limit | time a run of events, with a budget for changes |
| a large request never went to more than 3 active members | 2 silent members and a failed one stalled it until a link timed out | a fourth at the first resend |
| a reconnected recipient waited for the resend timer | 20 µs for each byte, so over 5 s for the largest request | one immediate copy for each recipient |

Wrong guesses: held requests are deterministic, since checkpoints are; a refusal is final in every later state; and a proposer
that resends full batches through an outage stays within its peers' budgets.

Two fixtures had weakened tests without any change to those tests:

- The client's fixture recorded the standby link as the slot's link, so the tests that block a link blocked a closed one.
- The hostile slots proposed first for 2 of 6 clients, which hid a slow proposer from the median. With all 6, and without
  direct votes, the median rises by about a hedge delay. The clients' ranking used to remove that; nothing does now.
