# The gate's window capped a steady load

**Problem.** In a run of the full fleet, 8.5% of the messages were late, and 72% of those in each cell's busiest shard, at 2,600 to 3,000 a second. They spent 1,128 ms "until the deciding voter has read it".
The trace takes that time from the round of the vote, so it includes the wait at [the gate](avalanche-window.md#the-gate).

## The gate

It released at most 192 requests at a time. With commits of 65 ms that is 3,000 a second, however idle the thread, and an idle thread asks for no interval.
Both of its limits now come on top of three quarters of what was recently released, with a time constant of 4 s. So they follow a steady load up to 4 times their size, and an avalanche's start meets about the old ones.

The simulator ran 6 groups with 84 substations at 3,000 messages/s for 4 s, beside 2 silent members, with 80 µs a message and 40% of the CPU stolen. Its commits take 120 ms. The avalanche is `WideAreaAvalancheTest`'s. Times are in milliseconds, of one seed unless two are given.

| gate | steady: late updates | their median in the last second | idle thread | avalanche: late commands | slowest alarm |
| --- | --- | --- | --- | --- | --- |
| 192 requests | 70% | 345 | 43% | 2% | 1,685 |
| none | 5.5% | 157 | 27% | 18% | 456 |
| only the window of operations | not run | | | 10% | 641 |
| following within 0.7 s | 12.5% | 163 | 29% | 18%; 9% | 1,153; 1,094 |
| within 2 s | 46% | 138 | 34% | 5%; 4% | 1,204; 1,375 |

So the window trades alarms for commands, and commands come first. Hence the still longer constant. No variant helped when 2 of the 5 correct members lacked the CPU for the load: 67 to 87% were late.

With 4 s, the same avalanche ran for 6 seeds. The strict test passes for about half of them either way, so it now demands 8 seeds, and is still expected to fail.

| gate | late commands of 600 | slowest alarm, ms |
| --- | --- | --- |
| fixed limits; light senders are released first | 11 | 1,625 to 1,767 |
| following within 4 s | 11 | 1,378 to 1,521 |
| and [light senders](reconnection.md) with up to 4 requests | 5 | 1,300 to 1,483 |

## The clients

| finding | change |
| --- | --- |
| Messages waited 9.6 s and expired. A request holds the messages of a sixteenth of their expiry, so a window of 2 carries less than the client's load once a commit takes 1.25 s. | The small window does not apply to messages that cannot share a request. |
| On a slowed cell, 30% of the late urgent messages had gone to one primary, since they were coalesced with their predecessors. Those took 769 ms. | On a fast link an urgent request of small messages goes to all members, and so do its predecessors. So does one under 16 KiB during an interval. |
| Clients omitted lagging members while 4 others remained, and counted silent ones among those. | Only members that they hear count. |
