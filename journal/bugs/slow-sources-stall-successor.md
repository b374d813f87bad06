# Two members that delayed their answers kept a successor from catching up

Found by the developers (models) in the simulator, from a [lead](../disk-and-outage-leads.md#a-rebuild-beside-members-that-withhold-state): one real rebuild had taken 35 s beside `slow_state`.

**Symptom.** A correct slot's successor did not replace its predecessor for as long as the run lasted. The predecessor kept serving. One host was down, and 2 members sent each fetched batch 400 ms late.

| messages/s, and the host's random added delay | before | with the fix | without attackers, before |
| --- | --- | --- | --- |
| 3,000; none | 1.2 s | not run | not run |
| 3,000; up to 20 ms | over 47 s | 1.1 s | not run |
| 1,000; up to 50 ms | over 59 s | 1.4 s | not run |
| 3,000; up to 50 ms | over 82 s | 1.6 s | 1.3 s |

Each is one run of seed 1. A limit on the wall time ended the long ones, before the deadline of 120 s.

**Cause.** A successor must lag by under 100 ms for a while. It asked its peers in turn, so some fetch always waited for an attacker and then for a retry, whose delay grows with the mean of those waits.

**Fix.** If a retry's source answers before the first one, a successor avoids the first one for 1 s, while it has another. Retries still ask everyone. Members and other joiners are unchanged.

**Cost.** With jitter, correct sources overtake each other too, so the fetches spread over fewer peers.

**Not shown.** That this caused the real 35 s, whose links were fast. An attacker that overtakes correct sources on purpose, to have them avoided, was not built. By reading, it is avoided itself after its first late answers, and with all sources avoided the old order applies.

**Test.** `JoinerFetchScenarioTest.distantSuccessorCatchesUpBesideMembersThatDelayItsFetches` is the third row, with a limit of 10 s.
