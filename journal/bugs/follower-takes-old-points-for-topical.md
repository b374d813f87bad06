# A follower took a killed gateway's points for topical

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** A follower applied the manual's rule for `topical_for_ms`. After a successor's first line, it showed an old value as good for 15 s,
while reads showed `not_topical`.

**Cause.** The rule was incomplete. All gateways of a substation are one sender, and a read also checks which lease has published the point.

**Fix.** The manual now states that `acquire` and `release`, which the stream already had, end the topicality of all earlier points. No code changed, so
there is no new test.
