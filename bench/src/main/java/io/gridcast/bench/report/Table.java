package io.gridcast.bench.report;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** A table of text, for Markdown and HTML. */
record Table(String title, List<String> headings, List<List<String>> rows) {
  String renderMarkdown() {
    StringBuilder text = new StringBuilder("## " + title + "\n\n");
    Stream.concat(Stream.of(headings, Collections.nCopies(headings.size(), "---")), rows.stream())
        .forEach(row -> text.append("| " + String.join(" | ", row) + " |\n"));
    return text.toString();
  }
}
