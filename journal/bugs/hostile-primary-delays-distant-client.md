# A hostile primary delays a distant client's first large message

Known from the design in [thin-links](../thin-links.md), and reproduced in a unit test by a developer (a model). **Fixed.**

**Symptom.** A client's small requests take 60 ms. Its primary drops its first message of 20 KB, which then takes 2.3 s. Later ones are timely, until it has sent no large message for 5 to 10 minutes.

**Cause.** A large request goes to one member, and to more only after the time that it may need on the link. Small requests take as long on a distant fast link as on a near thin one,
so the client assumes the thin one.

**Tried and failed.** Sending the first large request to 3 members at once. It passed the test below. But a client at 256 kbit/s, with no fault, then sent 3 copies: 16 KiB took 1.7 s,
where one copy needs 0.5 s. That breaks the promise that a large message crosses the link once. Before that request both clients have seen the same latencies, so no rule on them serves both.
Measuring the link with probes of tens of kilobytes could, and was not built.

**Test.** `PrimaryTest.silentPrimaryDoesNotDelayTheFirstLargeRequestOfADistantClient`.

## Outcome

The request itself is the probe. `RateProbe` sends 2 other members a frame of 10 bytes before it and one after it. At least one full packet of the request
lies between the two, also under fair queueing, so the spacing of the answers bounds the time of 1,500 bytes, and the distance cancels out.
The primary's timeout follows from that bound. If it passes, the member that answered becomes the primary, or the whole reply would cost a second timeout.

Simulated, with a round trip of 50 ms and 16 KiB: beside 2 silent members at 100 Mbit/s the message meets 200 ms. At 64, 256 and 2,000 kbit/s it
crosses the link once (`firstLargeMessageCrossesAThinLinkOnce`).

With real TCP and no fault, a store of 16 KiB took 2.4 s at 64 kbit/s and 0.64 s at 256, which is one copy (one run each).

**Rejected on paper.** The handshake's time is mostly distance and a cold JVM. One frame after the request needs a baseline, and the only one at hand includes a commit.

**Limits.** Behind one FIFO queue the spacing covers the whole request, so the bound is too high by the number of its packets: at 10 Mbit/s it allows
about 140 ms for 16 KiB. A shaper whose burst exceeds TCP's first window, or a hostile probed member, makes the link seem fast, and that one request then
goes to 3 members. Neither was measured. The probe does not change the link's estimate, so such an error does not last.
