package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Recognizes the grid application that an earlier release put into its images. An image does not
 * record where its jar came from, and an operator's build can have the same entry names, so only
 * equal content proves that a replacement loses no rule.
 */
final class BundledGridJar {
  /** Commit abfde75 with its probes, from javac 17, 21 and 25. Their class files differ. */
  private static final Set<String> CONTENT_DIGESTS =
      Set.of(
          "ac24f10142246b6a63be442876b6df1d7fd3c48fbad5715112d9b5bc20199338",
          "d6f2c66816505721cc7bcfef2b283310fba7971d1d185c6abe30c9d627ec6494",
          "b5a77578c4b72e5c56be9eca1a906bf1f5f2ed5bfc2580834949e32ac4980357");

  /** Commit bbc4acf, from the same compilers. */
  private static final Set<String> FIRST_RELEASE_CONTENT_DIGESTS =
      Set.of(
          "ad7a589e4db12a9038da854cb26b7d132938bf96d111fe9e12bab26fb77ae2d4",
          "8531a4bca7b4f8586311d2aa71e25ebe1d930c75c63439631cf1f28caa8f37ae",
          "de09ae0d35a0a39006381ab297d19a5d64ca66c199bb811078e554d9713ac0c7");

  private BundledGridJar() {}

  /** Ignores Maven's metadata. Returns false for the output of an unknown compiler. */
  static boolean matchesEntries(Release release, Map<String, byte[]> entries) {
    String listing =
        entries.entrySet().stream()
            .filter(entry -> !entry.getKey().matches("META-INF/(MANIFEST\\.MF|maven/.*)"))
            .sorted(Map.Entry.comparingByKey())
            .map(entry -> Digest.compute(entry.getValue()) + " " + entry.getKey() + "\n")
            .collect(Collectors.joining());
    return (release == Release.V0_1_0 ? FIRST_RELEASE_CONTENT_DIGESTS : CONTENT_DIGESTS)
        .contains(Digest.compute(listing.getBytes(StandardCharsets.UTF_8)).toString());
  }
}
