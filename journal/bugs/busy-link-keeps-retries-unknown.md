# On a busy link, each retry of an unanswered command is `unknown`

**Open.** Found by an independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it shows.** Cyclic telemetry keeps the outstation's window full, and the outstation leaves one select unanswered. It confirms each retry at once, but 6 of 6
select-before-operates failed in 116 s, and no execute was sent. At 64 kbit/s, the fifth or sixth succeeded.

**Cause.** A missing confirmation is expected for as long as a full window may hold it back. So each retry's confirmation is taken for its predecessor's. An outstation that
queues its confirmations behind its telemetry sends the same frames, and may refuse the retry later. A bound in real time would report that retry as
[`succeeded`](slow-confirmation-decides-later-retry.md).

**Tried and failed.** The gateway reset the connection once such a select had been blocked for the confirmation timeout, with no command queued. An outstation without
an event buffer then lost both alarms of a pulse that waited behind its window. `GatewayBusyLinkTest.retryWhoseConfirmationIsIgnoredKeepsAlarmsBehindBacklog` failed,
and a lost alarm is worse than this bug.

**Test.** `GatewayBusyLinkTest.secondRetryOfUnconfirmedSelectSucceedsWhileReceiveWindowStaysFull`, expected to fail.

**Outcome in 0.4.0.** A select with an ambiguous positive confirmation now operates. Its result stays `unknown`, since IEC 104 cannot attribute the confirmation. See [the gateway as a pipe](../gateway-pipe.md).
