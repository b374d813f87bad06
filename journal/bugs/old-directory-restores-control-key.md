# A rotation from an old directory restores a control key

**Open.** It was found by reading the code, and has no test.

`key rotate --host` keeps the control key that it finds in `fleet/hosts/NAME/wormhole.key`. In a copy of `fleet` from before
`key rotate --cell`, that is the replaced key. `ActiveKeys` takes every control key other than its present one for a new one,
so the host accepts the replaced key again, beside the present one. It prints that it waits for the other hosts.

A fix would number the control keys, and have a host refuse a lower number. Until then, rotate only from the newest copy.
