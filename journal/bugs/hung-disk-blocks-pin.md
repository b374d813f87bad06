# One hung disk kept every pin undecided

**Found by.** An independent tester (a model).

**How it showed.** `image pin` failed after 60 s, and nothing named the host.

**Cause.** A pin waited for every reachable host, and this one never received the proposal.

**Fix.** A pin waits for no host that reports a hung sync or a stalled log. `host_unreachable` names it.

**Cost.** That host does not check the image, like one that is down.

**Test.** `HungDiskTest.hostWithAHungDiskIsNotCurrentAndDelaysNoPin`.
