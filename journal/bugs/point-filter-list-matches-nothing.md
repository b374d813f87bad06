# `--point 501,502` selected nothing, in silence

Found by an independent tester (a model). Fixed.

**Symptom.** `watch --point 501,502` and `--point 500-599` printed no alarm and no error. `GET /v1/events` and `GET /v1/points` did the same.

**Cause.** Both are valid names, and only a tag refused them. `--substations` and `--groups` do take lists.

**Fix.** `SelectionParser.parsePoints` refuses a name with a comma, and an ascending range of two numbers. `--exact-name` or `exact_name=true` accepts it.

**Rejected.** The tag's wider rule, which would refuse `52-1`. A tag asks its group whether the name is published, and a filter would have to ask all. Expanding the list would give other points to a filter on the name `1-5`.

**Cost.** A filter on such a name needs the option. Lists with other separators, such as `501;502`, are still names.

**Tests.** Two tests of `StreamSelectionTest` failed before. The script is `clients/point-filter-list-matches-nothing`.
