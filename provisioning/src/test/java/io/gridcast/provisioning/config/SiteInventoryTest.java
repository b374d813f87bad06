package io.gridcast.provisioning.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A layout has one character for each host: its site, or '-' for none. */
class SiteInventoryTest {
  @TempDir Path directory;

  @Test
  void spreadsEachSiteEvenlyWhateverTheOrder() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      int cellCount = 1 + random.nextInt(5);
      int siteCount = 2 + random.nextInt(5);
      List<String> sites = new ArrayList<>();
      random.ints(7L * cellCount, 0, siteCount).forEach(site -> sites.add(String.valueOf(site)));
      if (random.nextBoolean()) {
        Collections.sort(sites);
      }

      Inventory inventory = readLayout(String.join("", sites), List.of());

      assertThat(SiteLoss.listPlannedLosses(inventory))
          .as("round=%s sites=%s", round, sites)
          .allMatch(
              loss ->
                  (loss.hostCount() - 1) * cellCount < Collections.frequency(sites, loss.site()));
      assertThat(readText(InventoryFile.format(inventory), List.of())).isEqualTo(inventory);
    }
  }

  @ParameterizedTest
  @CsvSource({"--------------", "aaaaaaaaaaaaaa", "aabbccdaabbccd", "aaabbccaabbbcc"})
  void keepsThePositionsUnlessSpreadingGains(String layout) throws IOException {
    assertThat(formatCells(readLayout(layout, List.of()))).isEqualTo("00000001111111");
  }

  @Test
  void deployedHostsKeepTheirCellsAndOnlyNewOnesAreSpread() throws IOException {
    Inventory deployed = readLayout("-".repeat(14), List.of());

    Inventory grown = readLayout("aaaaaaabbbbccc" + "aaaabbbbccccdd", deployed.hosts());

    assertThat(formatCells(grown)).startsWith("00000001111111");
    assertThat(SiteLoss.listPlannedLosses(grown))
        .filteredOn(loss -> loss.hostCount() > 2)
        .containsExactly(
            new SiteLoss(0, "a", 7, 0), new SiteLoss(1, "b", 4, 3), new SiteLoss(1, "c", 3, 4));
  }

  @Test
  void keepsAStatedCell() throws IOException {
    String text =
        formatLayout("aaaabbbbccccdd").replace("address = 'h0'", "cell = 1\naddress = 'h0'");

    Inventory inventory = readText(text, List.of());

    assertThat(formatCells(inventory)).startsWith("1");
    assertThat(SiteLoss.listPlannedLosses(inventory)).allMatch(loss -> loss.hostCount() <= 2);
  }

  @ParameterizedTest
  @CsvSource({
    "aabbcc-, 'host[6].site: expected a site, since other hosts have one'",
    "aabbccA, another host spells it a",
    "aabbcc?, expected up to 63 ASCII letters",
    "aabbccdd, cell=1 has 1 hosts; expected 7"
  })
  void refusesAnAmbiguousLayout(String layout, String expectedMessage) {
    assertThatThrownBy(() -> readLayout(layout, List.of())).hasMessageContaining(expectedMessage);
  }

  private static String formatCells(Inventory inventory) {
    return String.join("", inventory.hosts().stream().map(host -> "" + host.cell()).toList());
  }

  private static String formatLayout(String layout) {
    StringBuilder text = new StringBuilder("groups = 5\n");
    for (int index = 0; index < layout.length(); index++) {
      text.append("[[host]]\naddress = 'h%s'\ncontrol_address = 'c%s'\n".formatted(index, index));
      text.append(layout.charAt(index) == '-' ? "" : "site = '" + layout.charAt(index) + "'\n");
    }
    return text.toString();
  }

  private Inventory readLayout(String layout, List<HostSpec> deployed) throws IOException {
    return readText(formatLayout(layout), deployed);
  }

  private Inventory readText(String text, List<HostSpec> deployed) throws IOException {
    return InventoryFile.read(
        Files.writeString(directory.resolve("inventory.toml"), text), deployed);
  }
}
