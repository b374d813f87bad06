# Behind nginx's defaults, a stream delivered nothing

Found by an independent tester (a model). Fixed.

**Symptom.** nginx buffered the response. A backlog also gave lines of up to 1 MiB.

**Cause.** The header `X-Accel-Buffering` was missing, and a message held all events that had waited.

**Fix.** The stream sends that header, and ends a message at 32 KiB of data.

**Rejected.** Several `data` lines in one message would break clients that follow the released historian.

**Cost.** A backlog has more ids.

**Tests.** `StreamInterfacesTest.streamDisablesProxyBuffering` and `backlogHasNoLineOf64KiB`.
