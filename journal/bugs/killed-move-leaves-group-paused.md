# A move that is killed in its pause leaves the group paused

**Open.** It has no test that is expected to fail.

Only `group move` carries the last files to the target and signs the next placement, and a freeze is final. If it gets
SIGKILL in between, the group serves nothing until the command is repeated. Nothing is lost: with 2 hostile hosts' replicas, a
kill of 3 hosts' replicas and an immediate repeat from an old copy of `fleet`, the longest gap was 5.0 s.

A fix needs the shards to finish a move themselves, with a placement that is signed in advance.
