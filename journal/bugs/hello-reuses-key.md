# A view admitted a removed key, or the key of another member

**Found by.** An independent tester (a model).

**How it showed.** A faulty replica announced the key of slot 2 and forwarded its connections there. A client then
accepted a reply from 2 processes. Another announced the key of its own removed incarnation.

**Cause.** `SlotLifecycle.addJoiner` compared the key with its own slot of the current view only.

**Fix.** The first one refused a key of the view, or among the group's last 1,024. Now the wormhole
[generates each key](hello-reuses-old-key.md), and refuses any other.

**Tests.** `JoinerKeyTest.refusesKeyOfARemovedIncarnation` and `refusesKeyOfAnotherMember`.
