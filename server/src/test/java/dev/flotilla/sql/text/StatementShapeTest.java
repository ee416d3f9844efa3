package dev.flotilla.sql.text;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementShapeTest {
  @ParameterizedTest
  @ValueSource(strings = {"$a(')", ":a(')", "@a::b(')", "#a(')"})
  void aQuoteInAParametersNameShowsNoLaterLiteral(String parameter) {
    assertThat(StatementShape.of("SELECT " + parameter + ", f('secret')").text())
        .isEqualTo("SELECT " + parameter + ", f(?)");
  }
}
