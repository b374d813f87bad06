# Host names with several addresses

**Problem.** With an IPv6 line before the IPv4 line in `/etc/hosts`, no client got an answer while `status` said `healthy`. The sandbox lacked `/etc/host.conf`, so without `multi on`
a replica saw only the first line and listened on IPv6. Clients saw both, and Java prefers IPv4. Every listener and dialer took the first address alone.

| option | verdict |
| --- | --- |
| Give the sandbox `host.conf` and `gai.conf` | Done, but it fixes one cause of many: a client can have another resolver, or lack a route for one IP version. |
| Listen on the wildcard address | Rejected. It exposes the ports on every interface, and hosts on one machine could not share a port. |
| Listen on all local addresses of the name, and dial all | Chosen, for replicas, port reservations, the link probe and HTTP. |

A dial starts the next address after 250 ms or a failure. The first finished handshake wins, not the first TCP connection, so a silent listener does not hide a working one.
Once a connection is open, the next attempt waits for half of the handshake timeout: at 64 kbit/s, 7 handshakes at once already take seconds.

The control channel is UDP, and has no failure to react to. All hosts therefore select by a rule that ignores the resolver's order: IPv4 if every host has it, and otherwise IPv6.
Two addresses of that version are refused, since the lowest could be the ordinary network's. The host does this, so the wormhole did not grow.

## The firewall rules

- Without connection tracking, IPv6 reaches the input hook as fragments, and only the first has ports. At an MTU of 1420 a returning host never got its full frames.
  Loading `conntrack` would reassemble first, but adds a lookup to each vote. The rules accept later fragments from the cell's addresses.
- Checking the rest of what IPv6 needs found two more: `packet-too-big` was dropped, as was IPv4's `frag-needed`, so a routed path with a smaller MTU lost every full frame.
  Multicast listener reports were dropped, so a snooping switch would not forward neighbor solicitations. Router advertisements and redirects stay dropped.
- `ordinary.nft` matched destination ports in both directions, so it dropped the replies to any connection whose source port was in its ranges.
