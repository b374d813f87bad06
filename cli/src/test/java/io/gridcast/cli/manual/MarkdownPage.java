package io.gridcast.cli.manual;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/** A parsed Markdown file. */
record MarkdownPage(Path file, Node document) {
  /** Reads the pages below {@code directory}, except in hidden directories and build output. */
  static List<MarkdownPage> readPages(Path directory) throws IOException {
    List<MarkdownPage> pages = new ArrayList<>();
    try (Stream<Path> children = Files.list(directory.toRealPath())) {
      for (Path child : children.sorted().toList()) {
        String name = child.getFileName().toString();
        if (name.endsWith(".md")) {
          pages.add(
              new MarkdownPage(child, Parser.builder().build().parse(Files.readString(child))));
        } else if (Files.isDirectory(child) && !name.startsWith(".") && !name.equals("target")) {
          pages.addAll(readPages(child));
        }
      }
    }
    return pages;
  }

  <T extends Node> Stream<T> findNodes(Class<T> type) {
    return walkTree(document).filter(type::isInstance).map(type::cast);
  }

  List<String> listLinkDestinations() {
    return Stream.concat(
            findNodes(Link.class).map(Link::getDestination),
            findNodes(Image.class).map(Image::getDestination))
        .toList();
  }

  /** Returns the anchors that GitHub generates for the headings. */
  Set<String> listAnchors() {
    Set<String> anchors = new HashSet<>();
    for (Heading heading : findNodes(Heading.class).toList()) {
      String slug =
          getText(heading)
              .toLowerCase(Locale.ROOT)
              .replaceAll("[^\\p{L}\\p{N}_ -]", "")
              .replace(' ', '-');
      String anchor = slug;
      for (int suffix = 1; !anchors.add(anchor); suffix++) {
        anchor = slug + "-" + suffix;
      }
    }
    return anchors;
  }

  private static String getText(Heading heading) {
    StringBuilder result = new StringBuilder();
    for (Node node : walkTree(heading).toList()) {
      if (node instanceof Text text) {
        result.append(text.getLiteral());
      } else if (node instanceof Code code) {
        result.append(code.getLiteral());
      }
    }
    return result.toString();
  }

  private static Stream<Node> walkTree(Node root) {
    Stream<Node> children =
        Stream.iterate(root.getFirstChild(), child -> child != null, Node::getNext);
    return Stream.concat(Stream.of(root), children.flatMap(MarkdownPage::walkTree));
  }
}
