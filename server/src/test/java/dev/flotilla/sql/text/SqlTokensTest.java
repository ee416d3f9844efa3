package dev.flotilla.sql.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SqlTokensTest {
  @Test
  void aStatementIsShownWithNoneOfItsData() {
    String sql =
        """
        SELECT "a'1", t2.b, ?3, :n4 -- Ann's
        FROM [t 2] /* 7 */ WHERE c IN ('it''s', x'0A', 1.5e-3, .5, 0x1F, 1_000)
        """;

    assertThat(SqlTokens.withoutLiterals(sql))
        .isEqualTo("SELECT \"a'1\", t2.b, ?3, :n4 FROM [t 2] WHERE c IN (?, ?, ?, ?, ?, ?)");
  }

  @Test
  void aStringThatIsCutShortIsStillHidden() {
    assertThat(SqlTokens.withoutLiterals("SELECT '" + "secret ".repeat(1_000) + "'"))
        .isEqualTo("SELECT ?...");
  }
}
