# A log that never blocks its writer

**Problem.** With a full pipe on standard error, a gateway executed no further command and kept its lease. A host logs before it restarts a wormhole,
inside its monitor, so the same pipe prevented the restart. A replica's pipe is read at 256 KiB/s, and only as fast as the log's disk accepts it.

**Options.** Only the last was built.

| option | result |
| --- | --- |
| A queue in the gateway and another in the host | Misses libraries, uncaught exceptions and every later caller. |
| `O_NONBLOCK` on the descriptor | Java 17 cannot set it, and it would also change the descriptor for the shell that shares it. |
| A logging library's asynchronous appender | A new dependency in every replica, which still would not cover `System.err`. |
| Replace `System.err` with a bounded queue and one thread | Covers all callers. `NonBlockingLog`. |

**Details that the first sketch lacked.**

- It drops the oldest lines, since the newest explain an exit. That is not enough for a slow reader: the last error would stand behind 1 MiB. After 1 s of the exit's 2 s, all but the last 4 KiB are dropped.
- Shutdown hooks run concurrently, so a hook can log after the log's own hook has finished. From the start of the exit, writers therefore wait, under one shared timeout.
- A note could appear after the `ready` that it should precede. `println` on standard output now waits for log lines that are under 50 ms old. JSON Lines do not, since an event can expire meanwhile.

**The wormhole** does not use the class, which would add 150 lines to the trusted code. Its log is a regular file, and it already had a log thread. Two lines bypassed that thread on
the event loop, one of them at a replica's malformed call; they now use it, at no growth. Its queue [keeps 4,096 lines](bugs/wormhole-accumulates-resources.md). It gets a line for each change of role and each incarnation that sends a malformed call.

**Not covered.** The JVM writes its own warnings directly to the descriptor.

**Result.** With the full pipe, the outstation gets 4 of 4 commands. Tests: `NonBlockingLogTest`, and `StandardStreamsIT` for a host and an exit.

## Rules in detail

| condition | result |
| --- | --- |
| Standard error is more than 1 MiB behind, or cannot be written | The oldest lines are dropped. `log: droppedLineCount=N` marks the gap. |
| Standard error is behind at exit | The command waits up to 2 s. After 1 s it skips to the last lines, which hold the error. |
| Standard output is a file, and its disk is full | The partial line is removed, and the exit code is 2. `command` keeps its exit code, since its command was sent. |
| The file ends in a partial line, as after a power failure | The output begins on a new line, if the command may read the file. |
| The JVM cannot start | The exit code is 2. |
