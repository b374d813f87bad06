# How a group learns who is provisioned and revoked

## Problem

Seen on a `dev` cell of `bbc4acf`:

- A revoked bundle published again after `state/` was deleted and the cell formatted. The revocation lived only in
  the replicated state and on the administrator's machine, which is offline and takes no part in a format.
- A second `client add` wrote the same key again, so the first bundle stayed valid.
- A command to substation 998, which had no bundle, committed. Credentials travel with requests, so a group knew
  nothing of a client that had not spoken.

## Options

None of the rejected ones was built. Each fails on a case, not on a measurement.

| option | fails because |
| --- | --- |
| Arithmetic: `s % groups`, and `s < substations` | `client add` issues any number, and substations will move between groups |
| A list in each host's configuration, read while applying | hosts get their copies at different times, so replicas would diverge |
| The same list, checked only when a link opens | a hostile replica proposes the revoked key's requests for ever; commands to unknown substations still commit |
| Credentials that name the history | every format needs 4,150 new bundles in the field |
| The administrator repeats revocations after a format | a manual step, with the stolen key valid until it is done |
| Revocations in the cell log | a format erases that too, and the trusted component grows |
| **Signed updates that hosts keep and replicas submit** | chosen |

## Design

An update is an ordinary signed request with sequence 0. Ordering authenticates it with the code that it has, and
the executor needs no signature check. Its status is `CONSUMED` once the state covers its entries, so 7 replicas that
submit it, or a hostile one that replays it, cost what any duplicate does. Entries merge by maximum, so there is no
serial number that a restored administrator's directory could reuse.

Hosts run on copies of their bundles, which `client revoke` cannot reach. So the replica writes applied updates to its
directory and the host's supervisor copies the authentic ones. Asking the group as a client would have put a network
parser into a root process. The file is hostile input: it is opened without following links, in a mode in which a FIFO
does not block, and read up to 256 KiB.

A message pays a comparison of its sequence number. A command, query or event adds a look-up in a hash map.
`init` for 30 groups and 415 clients took 3.8 s instead of 2.9 s, in one run each on a loaded machine.

## Decisions at the edges

- A group without a roster refuses nobody. Otherwise an upgrade on hosts that lack the authority's key would cut
  off every substation that had not yet spoken.
- A second `client add` revokes first, and issues nothing unless the groups confirm. Success with a warning would
  leave a stolen key valid. Adding groups to a console keeps its key, since that console is in use.
- `init` still issues a missing bundle at the same generation. Revoking there would cut off every client whose
  bundle was moved to it rather than copied. One revocation covers both keys.
- `REVOKED` means "not applied", but was tested before eviction, and a revocation erased the floors that prove an
  eviction. Eviction now comes first, and floors stay.

## Before the roster commits

Refusing all requests until a roster commits would not keep out a revoked key, since a hostile replica could propose an older roster first.
Each member therefore [consults its host's roster](bugs/revoked-key-before-roster.md).
