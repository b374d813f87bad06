package io.gridcast.cli.manual;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.HtmlBlock;
import org.commonmark.node.Node;

/**
 * Compiles a Java block of the manual, which holds either statements or type declarations. Comments
 * directly above it, such as {@code <!-- given: int group; -->}, declare the members that it uses.
 */
final class SnippetCompiler {
  private static final Pattern GIVEN_COMMENT = Pattern.compile("(?s)<!-- given:(.*)-->");
  private static final Pattern TYPE_DECLARATION =
      Pattern.compile("(?m)^(public |final )*(class|record|interface|enum) ");
  private static final String IMPORTS =
      """
      import com.example.permits.*;
      import io.gridcast.api.*;
      import io.gridcast.client.*;
      import io.gridcast.client.EventListener;
      import io.gridcast.grid.application.*;
      import io.gridcast.grid.client.*;
      import io.gridcast.grid.extension.*;
      import io.gridcast.grid.message.*;
      import io.gridcast.protocol.Event;
      import io.gridcast.protocol.StreamId;
      import io.gridcast.testkit.*;
      import java.nio.*;
      import java.nio.charset.*;
      import java.nio.file.*;
      import java.time.*;
      import java.util.*;
      import java.util.concurrent.*;
      """;

  private SnippetCompiler() {}

  /** Returns the compiler's output if the compilation fails, and otherwise an empty string. */
  static String compileSnippet(FencedCodeBlock block, Path outputDirectory) throws IOException {
    Path sourceFile =
        Files.writeString(outputDirectory.resolve("Snippet.java"), buildSource(block));
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    String[] arguments = {
      "--release=17",
      "-proc:none",
      "--class-path=" + System.getProperty("java.class.path"),
      "--source-path=../examples/src/main/java",
      "-d",
      outputDirectory.toString(),
      sourceFile.toString()
    };
    int exitCode = ToolProvider.findFirst("javac").orElseThrow().run(writer, writer, arguments);
    return exitCode == 0 ? "" : "exitCode=" + exitCode + "\n" + output;
  }

  private static String buildSource(FencedCodeBlock block) {
    StringBuilder source = new StringBuilder(IMPORTS).append("class Snippet {\n");
    for (Node node = block.getPrevious();
        node instanceof HtmlBlock html;
        node = node.getPrevious()) {
      Matcher given = GIVEN_COMMENT.matcher(html.getLiteral());
      if (given.find()) {
        source.append(given.group(1)).append('\n');
      }
    }
    String code = block.getLiteral();
    source.append(
        TYPE_DECLARATION.matcher(code).find()
            ? code
            : "void runSnippet() throws Exception {\n" + code + "}\n");
    return source.append("}\n").toString();
  }
}
