# `UpgradeIT` failed once, since concurrent upgrades read each other's directories

**How it showed.** One host's `gridcast upgrade` exited with 2: `…/host-3/state/replicas/0.3.0/staging/shard-0/state-1-…: no such file or directory`.

**Cause.** The test upgraded 6 hosts at once, and named their live directories in place of copies. Host 2 listed host 3's files while host 3 deleted what its killed upgrade had staged.
The manual gives each host copies, and `gridcast dev` upgrades one host after the other, so neither meets this.

**Fix.** The concurrent upgrades read copies. Those are taken after host 0's upgrade and host 3's kill, so they still include a converted and a half-converted host.

**Rejected:** ignoring files that vanish. An upgrade also renames the directories that another has already listed, so reading a changing directory cannot be made reliable.
It fails with an error or a refusal, and can be run again.
