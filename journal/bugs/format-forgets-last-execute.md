# A format forgets a point's last relayed execute

Found by reading, during a change to [the IEC 104 server](../iec104-server.md#unknown-has-no-answer). **Open.** It has not been reproduced on a cell.

**Symptom.** A master's direct operate executes, and its frame stays unacknowledged. The cell is formatted, a list is imported, and a server starts. The master repeats the frame there,
within 60 s of the first, or within `--expiry` if it has a time tag. The copy is executed again, or refused if the new list lacks the point. An expired copy is refused too.
A running server does the same until it has noticed the format.

**Cause.** The format has erased the point's last execute. Only a server that ran through it receives `HistoryChange`, and to the group a formatted cell is a new one.

**Rejected**, by reading.

| option | why not |
| --- | --- |
| No direct operate for 60 s after a server's start | Each restart would cost a minute of control. |
| None for 60 s after a substation's first import | Each commissioning would begin with unanswered commands. |

**Not tried.** A format of an existing deployment could set `getRollbackMicros`, as a restore does. That needs a record which outlasts the hosts' state directories.

**Test.** `ServedCommandsTest.aCopyIsNotExecutedAfterAFormatAnImportAndAServerRestart` is expected to fail.
