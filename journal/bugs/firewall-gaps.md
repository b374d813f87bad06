# The firewall rules locked out IPv6, and let a replica flood handshakes or serve false metrics

Suspected by readers of the code (models), and reproduced with the packaged rules in network namespaces. Fixed.

| symptom | cause | fix |
| --- | --- | --- |
| A cell with IPv6 addresses could not start behind the rules. Nothing got in that should not. | They matched only IPv4 addresses, and the control network dropped neighbour discovery. | Each address set has an IPv6 twin. |
| A replica's flood of handshakes kept out the other replicas of its host: [1 of 80 was admitted](../transport.md#floods). | A listener takes 200 a second, and sees only the shared address. | Each user may open 20 connections a second to each destination, after a burst of 40. |
| A replica that bound the monitor's port while the HTTP server was down could answer Prometheus. | The JDK's HTTP server cannot set `SO_REUSEPORT`, which a reservation needs. | Only the server's users may send from that port, so the scrape fails and `GridcastHostDown` fires. |

**What remains.** Clients behind one NAT still share an address, and nothing before the handshake tells them apart. A replica can still hold the monitor's
port in that gap, and use ephemeral ports until its descriptors are next counted, within 5 s. By reading, none of these breaks a promise:

| limit | what the manual promises |
| --- | --- |
| a flood from behind the same NAT | A flood keeps out only its own address, and established links stay. |
| the monitor's port | A host whose port is taken warns and runs. The scrape fails, so `GridcastHostDown` fires. Only replicas' ports are reserved. |
| ephemeral ports | The replica is killed at the next count. Established links stay, and each neighbour is one slot of another group. |

**Cost.** Operators must copy and edit the rules again. A correct replica that exceeds the rate gets a reset, and dials again.

**Test.** `FirewallTest`. With the old rules its IPv6 cases, both floods and the monitor's case fail.
