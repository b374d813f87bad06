# `client add --groups` from a backup reports a revoked bundle as provisioned

**Open, with no test and no attempt.** Found by a developer (a model), in one run on real processes.

**How it shows.** A console gets a new key after `fleet` was backed up. During an outage, `client add --console 0 --groups 0,1` runs on the backup. It notes that it takes its rosters as current,
prints "provisioned from its first message on" and exits with 0. Both groups then refuse that bundle as revoked. The console's present bundle keeps working.

**Cause.** `--groups` keeps the key and the generation, and without the groups the command cannot know that they are revoked.

**Proposed fix.** Refuse to keep a key unless a group has answered. `--groups` would then need the network.
