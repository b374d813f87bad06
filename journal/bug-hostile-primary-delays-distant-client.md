# A hostile primary delays a distant client's first large message

Known from the design in [thin-links](thin-links.md), and reproduced in a unit test by a developer (a model). **Open.**

**Symptom.** A client's small requests take 60 ms. Its primary drops its first message of 20 KB, which then takes 2.3 s. Later ones are timely, until it has sent no large message for 5 to 10 minutes.

**Cause.** A large request goes to one member, and to more only after the time that it may need on the link. Small requests take as long on a distant fast link as on a near thin one,
so the client assumes the thin one.

**Tried and failed.** Sending the first large request to 3 members at once. It passed the test below. But a client at 256 kbit/s, with no fault, then sent 3 copies: 16 KiB took 1.7 s,
where one copy needs 0.5 s. That breaks the promise that a large message crosses the link once. Before that request both clients have seen the same latencies, so no rule on them serves both.
Measuring the link with probes of tens of kilobytes could, and is not built.

**Test.** `PrimaryTest.silentPrimaryDoesNotDelayTheFirstLargeRequestOfADistantClient`, which is expected to fail.
