# Leads on the clients that needed no change

| lead | finding |
| --- | --- |
| A substation that uses only HTTP cannot acknowledge its outbox. | True, and the manual now says so. Its commands leave the outbox at their expiry, and a full outbox refuses a command with a reason. An acknowledgement over HTTP would be a new feature. |
| `serve` reads the assignments once. | It reads them every 10 s, and now every 2 s until each cell has answered. |
| Hostile members that relay a console's connections can empty its channel budget at a correct replica. | That [no longer closes a link](bugs/reconnecting-streams-never-recover.md). New channels to that replica may still wait. Not reproduced. |
| `watch` over 300 groups missed its goal of 30 s on 5 busy cores. | A goal of speed, with no lost event reported. Not measured again. |
