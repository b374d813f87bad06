package io.gridcast.cli.manual;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.commonmark.node.FencedCodeBlock;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ManualTest {
  private static final Path REPOSITORY = Path.of("..");

  @TempDir Path directory;

  @Test
  void repositoryHasNoBrokenLink() throws IOException {
    assertThat(LinkChecker.listBrokenLinks(REPOSITORY)).isEmpty();
  }

  @Test
  void findsMissingFilesAndAnchors() throws IOException {
    Files.writeString(directory.resolve("b.md"), "# A `host`'s disk, 0.4\n## Steps\n## Steps\n");
    Files.writeString(
        directory.resolve("a.md"),
        """
        # Title
        [valid](b.md#a-hosts-disk-04) [valid](b.md#steps-1) [valid](#title) `[code](c.md)`
        [file](c.md) [anchor](b.md#steps-2) [anchor](#steps) [outside](..) ![image](d.png)
        """);

    assertThat(LinkChecker.listBrokenLinks(directory))
        .containsExactly(
            "a.md: c.md", "a.md: b.md#steps-2", "a.md: #steps", "a.md: ..", "a.md: d.png");
  }

  @ParameterizedTest
  @MethodSource("listSnippets")
  void snippetCompiles(FencedCodeBlock snippet) throws IOException {
    assertThat(SnippetCompiler.compileSnippet(snippet, directory)).isEmpty();
  }

  @Test
  void rejectsASnippetWithAnUndeclaredVariable() throws IOException {
    String block = "```java\nClientId.ofConsole(number);\n```\n";
    Files.writeString(directory.resolve("a.md"), "<!-- given: int number; -->\n" + block + block);
    List<FencedCodeBlock> snippets =
        MarkdownPage.readPages(directory).get(0).findNodes(FencedCodeBlock.class).toList();

    assertThat(SnippetCompiler.compileSnippet(snippets.get(0), directory)).isEmpty();
    assertThat(SnippetCompiler.compileSnippet(snippets.get(1), directory)).contains("number");
  }

  static Stream<Named<FencedCodeBlock>> listSnippets() throws IOException {
    Path root = REPOSITORY.toRealPath();
    return MarkdownPage.readPages(root).stream()
        .filter(
            page ->
                page.file().startsWith(root.resolve("docs"))
                    || page.file().getParent().equals(root))
        .flatMap(
            page ->
                page.findNodes(FencedCodeBlock.class)
                    .filter(block -> block.getInfo().equals("java"))
                    .map(block -> Named.of(root.relativize(page.file()).toString(), block)));
  }
}
