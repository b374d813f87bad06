# Two replicas made root change any file

Found by an independent tester (a model). Fixed.

**Symptom.** One replica passed a descriptor of its directory to a replica of another group. While the first was rebuilt, the
second exchanged entries with symbolic links. The bundle directory got mode 777, a file of root was read, and another was cut from 9 MiB to 1 MiB.

**Cause.** Three mistakes formed a chain. Each has its own fix and test, and each test failed before it.

| cause | fix | test |
| --- | --- | --- |
| `TreeEraser` checked a name without following links, and then passed it to calls that follow them. | It first renames each entry into its own root, which no replica can write. | `TreeEraserTest.keepsTargetOfALinkThatIsExchangedWithAnEntryDuringTheErasure` |
| `chroot` confines only paths under a process's own root, so `..` from a passed root was the bundle directory. | The sandbox's mounts move below an empty file system that covers `/`. | `SandboxEscapeTest.parentOfTheSandboxRootShowsNoFileOfTheHost` |
| Sandboxes could pass descriptors. | [A seccomp filter](listener-survives-rebuild.md). | `SandboxEscapeTest.commandSendsNoDescriptor` |

`pivot_root` was the other option for the second. It would take the host's programs and control groups from the sandbox's own shell, and a
process that is not in a `chroot` may create user namespaces.

**Elsewhere.** `DiskUsage` walked a live tree with `Files.walkFileTree`, which opens a directory by name after checking it. A link or a FIFO in
its place would have made root open a device, or block. It now runs `find`, which opens relative to a descriptor and follows no link. `chown -RhP` and
`find -delete` already did so, and `RosterCollector` opens one name once, with `NOFOLLOW_LINKS`. A FIFO can no longer block the eraser, since the type of a moved entry cannot change.

`ProcessTree.listTree` followed a live tree without a bound before its first kill. That race was not reproduced; the walk now stops after 1,024 processes (`ProcessTreeTest`).

**Cost.** One rename for each erased entry, and five short programs at each replica's start.
