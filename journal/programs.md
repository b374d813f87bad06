# Interfaces for programs: waiting, lists, Python and Maven

**Problem.** In a trial by an independent tester (a model), a command from Python needed a polling loop, and a Java program built only after `mvn install` in a checkout.

| decision | rejected |
| --- | --- |
| `wait=true` polls, with the command line's loop (`CommandWaiter`). The pause is a quarter of the time waited so far, and at most 250 ms. | Another process of the console may own its outbox. The earlier fixed 50 ms is twice a whole command, and would give 5,000 queries/s for 256 waits. |
| Once a command is committed, the status is 200, also if its result cannot be read. | 409 and 503 promise that nothing was applied, so a client would send it again. |
| The list of commands scans back through the last 20 minutes, as an extension's view does. | An index would cost each command a write, and change the state's format. |
| A page's remainder holds a command's number in place of a point. | One point can have more commands than fit a page. |
| Several acknowledgements are separate messages, each with its result. | One message could not span groups, and one stale entry would refuse all. |
| The Python client opens a connection for each request. | After a failure on a reused connection, it could not tell whether the request was sent. |
| An Ant script copies the jars and POMs into the repository's layout, and adds checksums. | `mvn deploy` is a later phase than the archive's `package`. |

**Wrong guess.** The script inherited the base directory of `cli`, so the first repository had no POMs. The example's build in `ArchiveIT` failed on it.

## Figures

One run of `experiments/programs/time-interfaces`, with Python 3.9 and a new `dev` cell, on 12 cores of a busy machine. The script plays the substation through a second `serve`, without claims.

| call | median | maximum |
| --- | --- | --- |
| `read_point`, 300 times | 8.7 ms | 408 ms |
| the same, beside 150 waiting commands | 9.0 ms | 236 ms |
| `send_command`, 50 times | 8.7 ms | 19 ms |
| `execute_command`, 50 times | 22 ms | 95 ms |
| `list_pending_commands`, with 0 and with 200 | 12 ms; 13 ms | 17 ms; 19 ms |
| `acknowledge_alarms` of 10, 1,000 and 5,000, once each | 46 ms; 171 ms; 636 ms | |
