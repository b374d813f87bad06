package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.worker.instrument.Jars;
import japicmp.cmp.JApiCmpArchive;
import japicmp.cmp.JarArchiveComparator;
import japicmp.cmp.JarArchiveComparatorOptions;
import japicmp.config.Options;
import japicmp.filter.BehaviorFilter;
import japicmp.model.JApiChangeStatus;
import japicmp.model.JApiClass;
import japicmp.model.JApiCompatibility;
import japicmp.model.JApiField;
import japicmp.model.JApiImplementedInterface;
import japicmp.model.JApiMethod;
import japicmp.output.stdout.StdoutOutputGenerator;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
          "io.gridcast.grid.message.Command",
          "io.gridcast.protocol.Event",
          "io.gridcast.wormhole.api.View");

  @Test
  void changelogNamesEveryTypeAndMemberWithAnIncompatibleChange() throws IOException {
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

  @Test
  void aTypesNameDoesNotCoverItsRemovedMember(@TempDir Path directory) throws IOException {
    File withMethod = compileType(directory.resolve("old"), "public void oldMethod() {}");
    File withoutMethod = compileType(directory.resolve("new"), "");

    JApiClass type = listIncompatibleTypes(withMethod, List.of(withoutMethod)).get(0);

    assertThat(isNamedIn("`Sample`", type)).isFalse();
    assertThat(isNamedIn("`Sample.oldMethod()`", type)).isTrue();
  }

  private static File compileType(Path directory, String members) throws IOException {
    Path source = Files.createDirectories(directory).resolve("Sample.java");
    Files.writeString(source, "public class Sample {" + members + "}");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", source.toString()))
        .isZero();
    Path jar = directory.resolveSibling(directory.getFileName() + ".jar");
    Jars.writeEntries(Jars.readEntries(directory), jar);
    return jar.toFile();
  }

  private static List<JApiClass> listIncompatibleTypes(Stream<String> classNames) {
    return listIncompatibleTypes(
        RELEASED_JAR, classNames.map(name -> Jars.locateClass(name).toFile()).toList());
  }

  private static List<JApiClass> listIncompatibleTypes(File releasedJar, List<File> jars) {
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
                    List.of(new JApiCmpArchive(releasedJar, "released")),
                    jars.stream().map(jar -> new JApiCmpArchive(jar, "present")).toList()));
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
        .allMatch(PublicApiIT::hasCompatibleChanges);
  }

  private static boolean hasCompatibleChanges(JApiCompatibility element) {
    return element.getCompatibilityChanges().stream()
        .allMatch(change -> change.isBinaryCompatible() && change.isSourceCompatible());
  }

  /** A nested type counts as its outer type. A remaining type needs its changed members too. */
  private static boolean isNamedIn(String text, JApiClass type) {
    String name = type.getFullyQualifiedName().replaceAll(".*\\.|\\$.*", "");
    Stream<String> memberNames =
        type.getChangeStatus() == JApiChangeStatus.REMOVED
            ? Stream.empty()
            : Stream.concat(
                type.getMethods().stream()
                    .filter(method -> !hasCompatibleChanges(method))
                    .map(JApiMethod::getName),
                type.getFields().stream()
                    .filter(field -> !hasCompatibleChanges(field))
                    .map(JApiField::getName));
    return Stream.concat(Stream.of(name), memberNames)
        .allMatch(each -> Pattern.compile("[`.]" + each + "[`.(]").matcher(text).find());
  }

  private static String describeChanges(List<JApiClass> types) {
    Options options = Options.newDefault();
    options.setOutputOnlyModifications(true);
    return types.stream().map(JApiClass::getFullyQualifiedName).toList()
        + "\n"
        + new StdoutOutputGenerator(options, types).generate();
  }
}
