package dev.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTableTest {
  private static final String ROWS = "1 'Åse, \"A\"' 2 NULL";

  @TempDir Path dir;
  private final CsvOptions options = new CsvOptions();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,b\n1,\"Åse, \"\"A\"\"\"\n2,\n",
        "\uFEFFa,b\r\n1,\"Åse, \"\"A\"\"\"\r\n2,",
        "a;b\r1;\"Åse, \"\"A\"\"\"\r2;\r",
        "sep=;\na;b\n1;\"Åse, \"\"A\"\"\"\n2;\n",
        "\n\"a\"\t b \t\t\n\t\t\t\n1\t\"Åse, \"\"A\"\"\"\t\t\n\n2\t\t\t\n"
      })
  void eachWayOfSavingGivesTheSameRows(String text) throws Exception {
    assertThat(rowsOf(text.getBytes(UTF_8))).isEqualTo(ROWS);
  }

  @Test
  void soDoATitleAndAnotherEncodingThatAreNamed() throws Exception {
    options.skippedLines = 1;
    options.encoding = ISO_8859_1;

    assertThat(rowsOf("Report,\na,b\n1,\"Åse, \"\"A\"\"\"\n2,".getBytes(ISO_8859_1)))
        .isEqualTo(ROWS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          a,b/007,1.5/8,2 => '007' 1.5 '8' 2.0
          a,b/9007199254740993,1/0.5,99999999999999999999 => '9007199254740993' '1' '0.5' '99999999999999999999'
          a; b/1.25E+01; 12.5/1E-02; 3 => 12.5 12.5 0.01 3.0
          a,b/12345678901234567.89,0.10000000000000001 => '12345678901234567.89' 0.1
          a;b;net, EUR/x;1,50;2,5 => 'x' '1,50'
          "two/lines";a;b/0;1;2 => 1 2
          size (")\ta\tb/24\t1\t2 => 1 2
          size (");a;b;net, EUR/24;1;2;3 => 1 2
          "size ("")";a;b/24;1;2 => 1 2
          w (")\ta\tb\th (")/24\t1\t2\t3 => 1 2
          a,b,"c;d\te"/1,2,3 => 1 2
          a\tb/1\t"x/y" => `1 'x\ny'`
          a\tb\tsize,"in"/1\t2\t1,5 => 1 2
          a;b;size,"in"/1;2;1,5 => 1 2
          a;b;"size ("")"/1;2;3 => 1 2
          a;b;net, EUR;"size ("")"/1;2;3;4 => 1 2
          a\tb\twide "\thigh "/1\t2\t3\t4 => 1 2
          sep=|/a|b/1|2 => 1 2
          a;b/1.234;1,5/2;+47 => '1.234' '1,5' '2' '+47'
          """)
  void aColumnHasATypeThatChangesNoValue(String lines, String rows) throws Exception {
    assertThat(rowsOf(lines.replace('/', '\n').getBytes(UTF_8))).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          Report,/a,b/1,2 => line 2 has 2 fields, and the header on line 1 names 1
          a,b/1 => line 2 has 1 fields
          a,A/1,2 => two columns are named A
          ,b/1,2 => column 1 has no name
          a,b/1,"open => cannot be read as CSV
          a,b/1,Åse => the file is not UTF-8
          / => the file is empty
          """)
  void anErrorNamesItsCause(String lines, String cause) {
    assertThatThrownBy(() -> rowsOf(lines.replace('/', '\n').getBytes(ISO_8859_1)))
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\t"})
  void quotesThatMaySwallowRowsAreNeverGuessedAt(String rowsEnd) throws Exception {
    byte[] file = ("a\tb\n1\t\"x" + rowsEnd + "\n2\t7\"\n").getBytes(UTF_8);

    assertThatThrownBy(() -> rowsOf(file)).hasMessageContainingAll("line 3", "--no-quotes");
    options.hasQuotes = false;
    assertThat(rowsOf(file)).isEqualTo("1 '\"x' 2 '7\"'");
  }

  private String rowsOf(byte[] bytes) throws IOException, SQLException {
    Path database = dir.resolve("table");
    new CsvTable(new CsvRows(Files.write(dir.resolve("rows"), bytes), options))
        .writeTo(database, "t");
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database);
        ResultSet rows =
            connection
                .createStatement()
                .executeQuery("SELECT group_concat(quote(a) || ' ' || quote(b), ' ') FROM t")) {
      return rows.getString(1);
    }
  }
}
