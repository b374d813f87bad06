package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.worker.instrument.Jars;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Recognizes the grid application that an earlier release put into its images. An image does not
 * record where its jar came from, and an operator's build can have the same entry names, so only
 * equal content proves that a replacement loses no rule.
 */
final class BundledGridJar {
  /** The jar as an image holds it, from javac 17, 21 and 25. Their class files differ. */
  private static final Map<Release, Set<String>> CONTENT_DIGESTS =
      Map.of(
          Release.V0_1_0,
          Set.of(
              "ad7a589e4db12a9038da854cb26b7d132938bf96d111fe9e12bab26fb77ae2d4",
              "8531a4bca7b4f8586311d2aa71e25ebe1d930c75c63439631cf1f28caa8f37ae",
              "de09ae0d35a0a39006381ab297d19a5d64ca66c199bb811078e554d9713ac0c7"),
          Release.V0_2_0,
          Set.of(
              "ac24f10142246b6a63be442876b6df1d7fd3c48fbad5715112d9b5bc20199338",
              "d6f2c66816505721cc7bcfef2b283310fba7971d1d185c6abe30c9d627ec6494",
              "b5a77578c4b72e5c56be9eca1a906bf1f5f2ed5bfc2580834949e32ac4980357"),
          Release.V0_3_0,
          Set.of(
              "413e546582f8502f4e1ea4661511f2640033144676d4dbe4947beede84cc71cd",
              "21da19bcf1133aa931e488c48f37f1439e724fd7c61d3349de7c0e3d92970d0a",
              "ff9528a9a69cda503bc800d160b27677e900a92d21d470695c0de69f053a4084"));

  private BundledGridJar() {}

  static Path locatePresentJar() {
    return Jars.locateClass(GridStateMachine.class.getName());
  }

  static boolean containsGridClasses(Map<String, byte[]> entries) {
    return entries.containsKey("io/gridcast/grid/application/GridStateMachine.class");
  }

  /** Ignores Maven's metadata. Returns false for the output of an unknown compiler. */
  static boolean matchesEntries(Release release, Map<String, byte[]> entries) {
    String listing =
        entries.entrySet().stream()
            .filter(entry -> !entry.getKey().matches("META-INF/(MANIFEST\\.MF|maven/.*)"))
            .sorted(Map.Entry.comparingByKey())
            .map(entry -> Digest.compute(entry.getValue()) + " " + entry.getKey() + "\n")
            .collect(Collectors.joining());
    return Objects.requireNonNull(CONTENT_DIGESTS.get(release))
        .contains(Digest.compute(listing.getBytes(StandardCharsets.UTF_8)).toString());
  }
}
