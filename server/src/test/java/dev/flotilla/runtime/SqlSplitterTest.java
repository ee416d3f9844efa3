package dev.flotilla.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlSplitterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "select 'a;''b', \"c;\", `d;`, [e;];",
        "select 'two;\nlines';",
        "select /* ; \n ; */ 1 -- ;\n + 2;",
        "select 1 /*/ ; */;",
        "create table trigger_log(a);",
        "create temp trigger t after insert on a begin\n select case 1 when 1 then 2 end;\n end;",
        "EXPLAIN CREATE/**/TRIGGER t AFTER INSERT ON a BEGIN SELECT 'end;'; END /* x */ ;"
      })
  void keepsEachStatementWhole(String statement) {
    assertThat(split(statement + statement + "\nend")).containsExactly(statement, statement, "end");
  }

  @Test
  void dropsEmptyStatementsAndLastComment() {
    assertThat(split(";; select 1; ; -- done")).containsExactly("select 1;");
  }

  private static List<String> split(String script) {
    SqlSplitter splitter = new SqlSplitter();
    List<String> statements = new ArrayList<>();
    script.lines().forEach(line -> statements.addAll(splitter.feed(line)));
    statements.addAll(splitter.finish());
    return statements;
  }
}
