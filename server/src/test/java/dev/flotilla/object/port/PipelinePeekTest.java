package dev.flotilla.object.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.wire.hrana.PipelineRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelinePeekTest {
  private final PipelinePeek peek = new PipelinePeek();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WITH a AS (SELECT 1) SELECT * FROM a                        | true
          WITH a AS (SELECT 1) SELECT max(v) updated, (v) delete_at   | true
          WITH a AS (SELECT replace(v, 1, 2) FROM t) VALUES (1)       | true
          WITH a AS (SELECT 1)                                        | true
          WITH a AS (SELECT 1)UPDATE t SET v = 1                      | false
          WITH a(i) AS (SELECT 1), b AS (SELECT 2) /* c */ delete t   | false
          """)
  void aStatementThatBeginsWithWithIsKnownByItsVerb(String sql, boolean reads) {
    assertThat(peek.looksLikeRead(open(sql))).isEqualTo(reads);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM t                              | false
          BEGIN IMMEDIATE; DELETE FROM t             | true
          BEGIN; DELETE FROM t; COMMIT; SELECT 1     | false
          BEGIN; COMMIT; BEGIN TRANSACTION READONLY  | true
          """)
  void theLastWordOnTransactionsSaysWhetherOneIsLeft(String statements, boolean leaves) {
    assertThat(peek.leavesTransaction(open(statements.split(";", -1)))).isEqualTo(leaves);
  }

  private static Buffer open(String... statements) {
    PipelineRequest.Builder pipeline = PipelineRequest.newBuilder();
    for (String sql : statements) {
      pipeline.addRequestsBuilder().getExecuteBuilder().getStmtBuilder().setSql(sql);
    }
    return Buffer.of(pipeline.build());
  }
}
