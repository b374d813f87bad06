package io.gridcast.cli.manual;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the relative links of Markdown files. */
final class LinkChecker {
  private LinkChecker() {}

  /** Returns "page: destination" for each link to a file or anchor that {@code directory} lacks. */
  static List<String> listBrokenLinks(Path directory) throws IOException {
    Path root = directory.toRealPath();
    List<MarkdownPage> pages = MarkdownPage.readPages(root);
    Map<Path, Set<String>> anchorsByFile =
        pages.stream().collect(Collectors.toMap(MarkdownPage::file, MarkdownPage::listAnchors));
    List<String> brokenLinks = new ArrayList<>();
    for (MarkdownPage page : pages) {
      for (String destination : page.listLinkDestinations()) {
        URI uri = URI.create(destination);
        if (uri.isAbsolute()) {
          continue;
        }
        Path target =
            uri.getPath().isEmpty()
                ? page.file()
                : page.file().resolveSibling(uri.getPath()).normalize();
        boolean hasAnchor =
            uri.getFragment() == null
                || anchorsByFile.getOrDefault(target, Set.of()).contains(uri.getFragment());
        if (!target.startsWith(root) || !Files.exists(target) || !hasAnchor) {
          brokenLinks.add(root.relativize(page.file()) + ": " + destination);
        }
      }
    }
    return brokenLinks;
  }
}
