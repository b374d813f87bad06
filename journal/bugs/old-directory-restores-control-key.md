# A rotation from an old directory restored a control key

Fixed. It was found by reading the code.

**Cause.** `key rotate --host` keeps the control key that it finds in `fleet/hosts/NAME/wormhole.key`. In a copy of `fleet` from before
`key rotate --cell`, that is the replaced key. `ActiveKeys` took every control key other than its present one for a new one,
so the host accepted the replaced key again.

**Fix.** The key file has a `control_version`, and a host takes only a higher one. From such a file it takes the signing key alone, and prints that.
The version is at least the administrator's clock, like a placement's, so `key rotate --cell` from an old copy still works.

**Rejected.** A list of replaced keys on each host: a host that was installed after the rotation has never seen the old key.

**Test.** `ActiveKeysTest`.
