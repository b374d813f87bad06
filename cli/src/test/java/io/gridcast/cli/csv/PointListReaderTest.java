package io.gridcast.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.PointList;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.Scaling;
import io.gridcast.grid.message.SwitchState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class PointListReaderTest {
  private static final Path EXAMPLE = Path.of("../examples/points.csv");
  private static final Path SAMPLES = Path.of("src/test/resources/point-lists");

  @TempDir Path directory;
  private final List<String> notices = new ArrayList<>();

  @Test
  void readsEachColumnOfTheExample() throws IOException {
    assertThat(readFile(EXAMPLE))
        .hasSize(14)
        .contains(
            new PointDefinition(
                121,
                "T1.OIL",
                "Transformer 1 top oil temperature",
                IecType.M_ME_NB_1,
                new Scaling(0.1, -40),
                "°C",
                null,
                new PointLimits(PointLimits.NO_LOW, PointLimits.NO_LOW, 85, 95, 2),
                3,
                null,
                false,
                Pulse.DEFAULT),
            new PointDefinition(
                2001,
                "F01.Q0.CMD",
                "Feeder 1 circuit breaker, open/close",
                IecType.C_DC_NA_1,
                Scaling.IDENTITY,
                "",
                null,
                PointLimits.NONE,
                0,
                501,
                true,
                Pulse.SHORT));
    assertThat(notices).isEmpty();
  }

  @Test
  void readsSemicolonsDecimalCommasAndTitlesOnceTheEncodingIsNamed() throws IOException {
    Path file = SAMPLES.resolve("points-cp1252-semicolon.csv");
    assertThatThrownBy(() -> readFile(file))
        .hasMessageContaining("row 9, column 'Unit'")
        .hasMessageContaining("--encoding");
    assertThat(readFile(file, "--encoding=windows-1252")).isEqualTo(readFile(EXAMPLE));
  }

  @Test
  void readsOneCommonAddressOfAListWithOctetsRangesAndStateTexts() throws IOException {
    Path file = SAMPLES.resolve("points-two-substations.csv");
    assertThatThrownBy(() -> readFile(file)).hasMessageContaining("--common-address");
    assertThatThrownBy(() -> readFile(file, "--common-address=12"))
        .hasMessageContaining("--decimal-separator");

    List<PointDefinition> points = readFile(file, "--common-address=12", "--decimal-separator=.");

    assertThat(points).map(PointDefinition::address).containsExactly(101, 111, 501, 511, 2001);
    assertThat(points.get(0).scaling().computeValue(32_767)).isEqualTo(132);
    assertThat(points.get(1).description()).isEqualTo("CT ratio 600/1; checked on site");
    assertThat(points.get(3).normalState()).isEqualTo(SwitchState.ON);
    assertThat(points.get(4).feedbackAddress()).isEqualTo(501);
  }

  @Test
  void addsTheOffsetOfEachCommonAddress() throws IOException {
    String text =
        "Common address,IOA,Name,Type,Feedback IOA\n12,501,A,3,\n13,501,B,3,\n13,2001,C,46,501\n14,1,D,3,\n";
    List<PointDefinition> points = readText(text, "--common-address=13+100000,12");
    assertThat(points).map(PointDefinition::address).containsExactly(501, 100_501, 102_001);
    assertThat(points.get(2).feedbackAddress()).isEqualTo(100_501);
    assertThat(notices).singleElement().asString().contains("skipping 1 rows");
    assertThatThrownBy(() -> readText(text, "--common-address=12,13+501"))
        .hasMessageContaining("row 2: IOA=501 plus its offset reaches");
    assertThatThrownBy(() -> readText(text, "--common-address=12,13"))
        .hasMessageContaining("give each its own");
    String export = PointListWriter.formatList(new PointList(points));
    assertThat(readText(export)).isEqualTo(points);
    assertThatThrownBy(() -> readText(export, "--common-address=12,13+100000"))
        .hasMessageContaining("no column Common address");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "2;B;99;;|row 3, column 'Type'",
        "2;B;13;1,234;|row 3, column 'High': '1,234' may be",
        "2;B;13;high;|row 3, column 'High'",
        "2;B;1;5;|row 3: a limit does not apply",
        "1;B;13;;|row 3: IOA=1 is also that of A",
        "2;A;13;;|row 3: Name=A is also that of IOA=1",
        "2;7;13;;|row 3, column 'NAME'",
        ";B;13;;|row 3, column 'ioa'",
        "2;B;46;;9|row 3: Feedback IOA=9 is not in the list",
        "2;B;13;;;extra|row 3: it has more cells"
      })
  void namesTheRowAndColumnOfAnError(String row, String expectedMessage) {
    assertThatThrownBy(() -> readText("ioa;NAME;Type;High;Feedback IOA\n1;A;13;;\n" + row))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void selectsASubstationWhoseNumberHasAFractionOrAnExponent() throws IOException {
    assertThat(readText("Substation,IOA,Name,Type\n12.0,1,A,1\n1.2E+01,2,B,1\n13.0,3,C,1\n"))
        .map(PointDefinition::name)
        .containsExactly("A", "B");
  }

  @Test
  void refusesAnUnclosedQuotationMark() {
    for (String rows :
        List.of(
            "1,A,13,\"19 inch,5\n2,B,13,,\n",
            "1,A,13,\"19 inch,5",
            "1,A,13,\"19 inch,5\n2,B,13,21 inch\",\n3,C,13,,\n")) {
      assertThatThrownBy(() -> readText("IOA,Name,Type,Description,High\n" + rows))
          .hasMessageContaining("row 2: a cell begins with a quotation mark");
    }
  }

  @Test
  void takesTheRangeOfASetPointFromItsScale() throws IOException {
    PointLimits range =
        readText("IOA,Name,Type,Raw min,Raw max,Eng min,Eng max\n1,Q,49,-1000,1000,-25,25\n")
            .get(0)
            .limits();
    assertThat(List.of(range.low(), range.high())).containsExactly(-25.0, 25.0);
  }

  @Test
  void mapsAnotherHeadingAndReportsAnUnknownOne() throws IOException {
    String text = "Adresse,Name,Type,Hihg\n1,A,13,5\n";
    assertThatThrownBy(() -> readText(text))
        .hasMessageContaining("no row is a header")
        .hasMessageContaining("'Adresse'");
    assertThat(readText(text, "--column=Adresse=IOA"))
        .containsExactly(new PointDefinition(1, "A", IecType.M_ME_NC_1));
    assertThat(notices).singleElement().asString().contains("'Hihg'");
  }

  @Test
  void exportsTextThatASpreadsheetKeepsAndThatImportsAgain() throws IOException {
    List<PointDefinition> points = new ArrayList<>(readFile(EXAMPLE));
    List<String> names = List.of("=cmd()", "+A", "-K1", "@B", "52-1", "1E5", "'=A", "MAR1", "true");
    names.forEach(
        name -> points.add(new PointDefinition(3000 + points.size(), name, IecType.M_SP_NA_1)));

    points.add(new PointDefinition(4000, "x;=1;'=2; =3;\"=4;' @5", IecType.M_SP_NA_1));

    String text = PointListWriter.formatList(new PointList(points));

    assertThat(names).allMatch(name -> text.contains(",'" + name + ","));
    assertThat(text).doesNotContainPattern(";[\" ]*[=@]");
    assertThat(readText(text)).isEqualTo(points);
  }

  private List<PointDefinition> readText(String text, String... options) throws IOException {
    return readFile(Files.writeString(directory.resolve("points.csv"), text), options);
  }

  private List<PointDefinition> readFile(Path file, String... options) throws IOException {
    return CommandLine.populateCommand(new PointListReader(), options)
        .readList(file, 12, notices::add)
        .listDefinitions();
  }
}
