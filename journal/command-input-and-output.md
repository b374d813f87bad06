# What commands read and write

## Invisible characters in point names

A spreadsheet's "CSV UTF-8" begins with U+FEFF. A script passed the first cell to `publish`, which created a second point, and point 1001 kept its old value.

We wrote each input again as editors and spreadsheets save it, and compared the results:

| input | variants | silent misreads in 0.3.0 | now |
| --- | --- | --- | --- |
| JSON Lines for `publish` | 53 | 1: a no-break space inside a name | 0 |
| a point list, split by a shell loop into arguments | 58 | the byte order mark; the set was not run | 0, beside 5 that the loop itself splits or sums wrongly |
| inventory, cursor | 26, 27 | 0 | their parsers are unchanged |
| `host.toml`, workload (acceptance only) | 26, 25 | not run | 0 |
| client bundle with a mark, CRLF, a final newline or in Base64 | 4 | not run | all refused |

- Refusing such names in `PointId`'s constructor would make stored points undecodable, and would make replicas depend on their JDK's Unicode tables. So only `parse` changed.
- Refusing them in `parse` is safe, but leaves the user with a character that no editor shows. Removing them gives the clean file's result.
- NFKC would also change visible names, such as those with `℃` or `№`. Removing every format character would change Persian words and emoji, so a joiner after a non-ASCII character stays.
- A migration cannot merge a stored `U+FEFF 1001` into 1001 without losing a value. `read` looks up both spellings and takes the newer. A cell written by 0.3.0 gave all three test points back after its upgrade.

## Partial lines

A full disk took half a line of `watch`. The next run appended the same alarm to that half, so it was on no valid line.

A newline at the next start is enough to save the alarm, but leaves an invalid line, at which `jq` stops. Truncating alone does not help after a power failure. The output now does both.
The cost is that `tail -f` reads a truncated file again from its start.

The same check found more:

| case | before | now |
| --- | --- | --- |
| `status`, `audit` or `plan` onto a full disk | the error was discarded | exit code 2 |
| the cursor is a symbolic link to a volume | the link was replaced, so the volume kept an old position | the target is replaced |
| root runs `watch` on a service's cursor | the file became root's, with mode 0600 | owner and mode stay |
| an existing cursor is bind-mounted, read-only or on a full disk | each start printed before it failed, and could leave a temporary file | refused before any line |

Writing a bind-mounted cursor in place was rejected. A cursor with unconfirmed ranges can exceed a sector, and a torn one could acknowledge events that were never printed.
Files inside a deployment's directory still do not follow links, because root may write there for another user.

## The JVM's output and exit code

The JVM prints warnings on standard output, and exits with 1 if it cannot start. For `read`, 1 means "never published".

- Translating the exit code needs a shell that stays as the parent. SIGKILL to that process would then leave a gateway running.
- A trial start only when an options variable is set would miss `ulimit -v`.
- So the launcher always runs `java --dry-run` first. For `plan`, in 21 alternated runs on a shared machine with a load of about 55 on 32 cores, the medians were 552 ms without a trial
  (395 to 985), 579 ms with `-version` (388 to 948), and 614 ms with `--dry-run` (459 to 1,065). An earlier series gave 504 and 604 ms. We took the slower one, which also loads the main class.

Our guess that `-Xlog:all=off:stdout` silences every machine-wide option was wrong. `-XX:+PrintGCDetails`, and `-verbose:gc` on JDK 25, take effect after all arguments are parsed.
The launcher negates the first and removes the second.
