package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.worker.instrument.Jars;
import japicmp.cmp.JApiCmpArchive;
import japicmp.cmp.JarArchiveComparator;
import japicmp.cmp.JarArchiveComparatorOptions;
import japicmp.config.Options;
import japicmp.filter.BehaviorFilter;
import japicmp.model.JApiClass;
import japicmp.model.JApiCompatibility;
import japicmp.model.JApiImplementedInterface;
import japicmp.output.stdout.StdoutOutputGenerator;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the Java interfaces with those of the last release, which config/write-released-api
 * saves.
 */
class PublicApiIT {
  private static final File RELEASED_JAR = new File("../config/released-api.jar");

  /** One class from each jar with public types. */
  private static final List<String> CLASS_NAMES =
      List.of(
          "io.gridcast.api.StateMachine",
          "io.gridcast.base.Encodable",
          "io.gridcast.client.GroupClient",
          "io.gridcast.grid.client.GridClient",
          "io.gridcast.protocol.Event",
          "io.gridcast.wormhole.api.View");

  @Test
  void changelogNamesEveryTypeWithAnIncompatibleChange() throws IOException {
    String latestSection = Files.readString(Path.of("../CHANGELOG.md")).split("\n## ", -1)[1];

    List<JApiClass> omittedTypes = listIncompatibleTypes(CLASS_NAMES.stream());
    omittedTypes.removeIf(type -> isNamedIn(latestSection, type));

    assertThat(omittedTypes)
        .withFailMessage(() -> "CHANGELOG.md omits: " + describeChanges(omittedTypes))
        .isEmpty();
  }

  @Test
  void findsARemovedType() {
    assertThat(listIncompatibleTypes(CLASS_NAMES.stream().skip(1)))
        .anyMatch(type -> isNamedIn("`StateMachine`", type));
  }

  private static List<JApiClass> listIncompatibleTypes(Stream<String> classNames) {
    JarArchiveComparatorOptions options = new JarArchiveComparatorOptions();
    options.getIgnoreMissingClasses().setIgnoreAllMissingClasses(true);
    // The codecs are public only for other modules.
    options
        .getFilters()
        .getExcludes()
        .add((BehaviorFilter) behavior -> behavior.getSignature().matches(".*/(En|De)coder;.*"));
    List<JApiClass> types =
        new ArrayList<>(
            new JarArchiveComparator(options)
                .compare(
                    List.of(new JApiCmpArchive(RELEASED_JAR, "released")),
                    classNames
                        .map(name -> new JApiCmpArchive(Jars.locateClass(name).toFile(), "present"))
                        .toList()));
    types.removeIf(PublicApiIT::isCompatible);
    return types;
  }

  private static boolean isCompatible(JApiClass type) {
    List<JApiImplementedInterface> interfaces =
        type.getInterfaces().stream()
            .filter(parent -> !parent.getFullyQualifiedName().endsWith(".Encodable"))
            .toList();
    return Stream.<List<? extends JApiCompatibility>>of(
            List.of(type, type.getSuperclass()),
            interfaces,
            type.getConstructors(),
            type.getMethods(),
            type.getFields())
        .flatMap(List::stream)
        .flatMap(element -> element.getCompatibilityChanges().stream())
        .allMatch(change -> change.isBinaryCompatible() && change.isSourceCompatible());
  }

  /** A nested type counts as its outer type. */
  private static boolean isNamedIn(String text, JApiClass type) {
    String name = type.getFullyQualifiedName().replaceAll(".*\\.|\\$.*", "");
    return Pattern.compile("[`.]" + name + "[`.]").matcher(text).find();
  }

  private static String describeChanges(List<JApiClass> types) {
    Options options = Options.newDefault();
    options.setOutputOnlyModifications(true);
    return types.stream().map(JApiClass::getFullyQualifiedName).toList()
        + "\n"
        + new StdoutOutputGenerator(options, types).generate();
  }
}
