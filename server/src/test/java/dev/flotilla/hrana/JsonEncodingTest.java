package dev.flotilla.hrana;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.hrana.Value;
import dev.flotilla.wire.shard.Query;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonEncodingTest {
  private static final StreamRequest THREE_STEPS =
      Samples.parse("batch { batch { steps {} steps {} steps {} } }", StreamRequest.class);
  private static final StreamResult RAN_SKIPPED_FAILED =
      Samples.parse(
          """
          ok { batch { result {
            step_results { key: 0 value { cols { name: "n" } rows { values { integer: -1 } } last_insert_rowid: 5 } }
            step_errors { key: 2 value { message: "no" code: "SQLITE_ERROR" } }
          } } }
          """,
          StreamResult.class);

  private final Encoding json = new JsonEncoding();

  @Provide
  Arbitrary<List<Value>> rows() {
    return Samples.values().list().ofMaxSize(8);
  }

  @Property
  void aRowThatIsWrittenReadsBackAsTheSameArguments(@ForAll("rows") List<Value> row) {
    String written = write(Samples.execute(List.of()), Samples.executed(row));
    String values =
        written.substring(
            written.indexOf("\"rows\":[") + 8, written.lastIndexOf("],\"affected_row_count\""));
    assertThat(
            read("{\"requests\":[{\"type\":\"execute\",\"stmt\":{\"args\":" + values + "}}]}")
                .getRequestsList())
        .containsExactly(Samples.execute(row));
  }

  @Property
  void aDamagedRequestIsReadOrRefusedButNeverBreaksTheReader(
      @ForAll int position, @ForAll byte replacement) {
    byte[] bytes =
        """
        {"baton":"b","requests":[{"type":"batch","batch":{"steps":[{"condition":{"type":"or","conds":
        [{"type":"ok","step":0}]},"stmt":{"sql_id":1,"want_rows":true,"args":[{"type":"float","value":1.5},
        {"type":"blob","base64":"AA=="},{"type":"integer","value":"1"}]}}]}}]}
        """
            .getBytes(UTF_8);
    bytes[Math.floorMod(position, bytes.length)] = replacement;
    try {
      assertThat(Typed.read(json, ByteString.copyFrom(bytes)).getRequestsCount()).isEqualTo(1);
    } catch (Failure failure) {
      assertThat(failure.code()).isEqualTo(Code.BAD_REQUEST);
    }
  }

  @Test
  void orderUnknownFieldsNullsAndAByteOrderMarkChangeNothing() {
    assertThat(
            read(
                """
                \uFEFF{"later": {"x": [1, {"type": 2}]}, "requests": [
                  {"stmt": {"sql_id": null, "named_args": [{"value": {"value": -0, "type": "float"}, "name": "a"}],
                            "args": [{"base64": "AA", "type": "blob"}, {"base64": "AA==", "type": "blob"},
                                     {"value": 9223372036854775807, "type": "integer"}],
                            "sql": "x"}, "type": "execute"},
                  {"sql_id": -1, "type": "describe"}], "baton": null}
                """))
        .isEqualTo(
            Samples.parse(
                """
                requests { execute { stmt { sql: "x" named_args { name: "a" value { float: -0.0 } }
                  args { blob: "\\0" } args { blob: "\\0" } args { integer: 9223372036854775807 } } } }
                requests { describe { sql_id: -1 } }
                """,
                PipelineRequest.class));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"type":"integer","value":"9223372036854775808"} | "9223372036854775808" is not a 64-bit integer
          {"type":"integer","value":1.5}                   | "1.5" is not a 64-bit integer
          {"type":"float","value":null}                    | "value" is missing or null
          {"type":"float","value":"NaN"}                   | must be a number
          {"type":"text","value":1}                        | must be a string
          {"type":"text","value":"\\ud800"}                | unpaired surrogate
          {"type":"blob","base64":"!"}                     | not base64
          {"type":"date"}                                  | unknown type "date"
          {}                                               | "type" is missing
          7                                                | expected an object
          """)
  void aBadValueIsRefusedWithItsPlace(String value, String cause) {
    assertThatThrownBy(() ->
            read("{\"requests\":[{\"type\":\"execute\",\"stmt\":{\"args\":[" + value + "]}}]}"))
        .hasMessageContainingAll("at /requests/0/stmt/args/0", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                 | is empty
          {}                 | "requests" is missing
          {"requests":[      | ends too early
          {"requests":{}}    | expected an array
          {"requests":[]} {} | goes on after
          """)
  void aBadBodyIsRefused(String body, String cause) {
    assertThatThrownBy(() -> read(body)).hasMessageContaining(cause);
  }

  @Test
  void invalidUtf8IsRefused() {
    assertThatThrownBy(() -> Typed.read(json, ByteString.copyFrom("{\"baton\":\"é\"}", ISO_8859_1)))
        .hasMessageContaining("Invalid UTF-8");
  }

  @Test
  void theDeepestRequestThatIsAcceptedCanCrossTheNetwork() throws IOException {
    int deepest = Encoding.MAX_DEPTH - 7;
    assertThat(read(negated(deepest))).isEqualTo(Samples.negated(deepest));
    Query query =
        Query.newBuilder().addAllRequests(Samples.negated(deepest).getRequestsList()).build();
    assertThat(Query.parseFrom(query.toByteString())).isEqualTo(query);
    assertThatThrownBy(() -> read(negated(deepest + 1))).hasMessageContaining("nesting depth");
  }

  /** Stored idempotency keys are hashes of the bytes that the library gives. */
  @Test
  void requestsBecomeTheBytesThatTheLibraryWouldWrite() {
    String body =
        """
        {"requests":[{"type":"store_sql","sql":"","sql_id":0},{"sql_id":-2,"type":"close_sql"},
        {"type":"sequence","sql":"%s"},{"type":"describe","sql_id":0},{"type":"get_autocommit"},
        {"type":"batch","batch":{"steps":[{"stmt":{"want_rows":false,"named_args":[{"name":"",
        "value":{"type":"null"}}],"args":[{"type":"integer","value":"-300"}],"sql_id":-1},
        "condition":{"type":"and","conds":[{"type":"error","step":4294967295},
        {"type":"is_autocommit"}]}}]}},{"type":"close"}]}
        """
            .formatted("x".repeat(20_000));
    Buffer requests = new Buffer();

    json.readPipeline(Buffer.wrap(body.getBytes(UTF_8)), requests);

    assertThat(read(body).getRequestsCount()).isEqualTo(7);
    assertThat(requests.toByteString()).isEqualTo(read(body).toByteString());
  }

  @Test
  void aLargeAnswerLeavesInSmallPieces() {
    List<Value> row =
        List.of(
            Value.newBuilder().setText(ByteString.copyFromUtf8("\0é".repeat(100_000))).build(),
            Value.newBuilder().setBlob(ByteString.copyFrom(new byte[200_000])).build());
    List<ByteString> pieces = new ArrayList<>();
    Buffer last = new Buffer();

    json.writePipeline(
        Typed.encode(List.of(Samples.execute(List.of()))),
        Typed.answerOf("", Samples.executed(row)),
        new Output(last, piece -> pieces.add(piece.take().toByteString())));

    assertThat(pieces).allMatch(piece -> piece.size() < Buffer.KEPT_BYTES);
    JsonNode values =
        ApiJson.parse(ByteString.copyFrom(pieces).concat(last.toByteString()))
            .at("/results/0/response/result/rows/0");
    assertThat(values.at("/0/value").asText()).isEqualTo(row.getFirst().getText().toStringUtf8());
    assertThat(values.at("/1/base64").asText()).isEqualTo("A".repeat(266_667));
  }

  @Test
  void aBatchListsEveryStep() {
    JsonNode result =
        ApiJson.parse(ByteString.copyFromUtf8(write(THREE_STEPS, RAN_SKIPPED_FAILED)))
            .at("/results/0/response/result");
    assertThat(result.get("step_results"))
        .extracting(JsonNode::isNull)
        .containsExactly(false, true, true);
    assertThat(result.get("step_errors"))
        .extracting(JsonNode::isNull)
        .containsExactly(true, true, false);
  }

  @Test
  void aCursorIsOneLineForEachEntry() {
    Buffer body = new Buffer();
    json.writeCursor(Typed.answerOf("b", RAN_SKIPPED_FAILED), new Output(body));

    assertThat(body.toByteString().toStringUtf8())
        .isEqualTo(
            """
            {"baton":"b","base_url":null}
            {"type":"step_begin","step":0,"cols":[{"name":"n","decltype":null}]}
            {"type":"row","row":[{"type":"integer","value":"-1"}]}
            {"type":"step_end","affected_row_count":0,"last_insert_rowid":"5"}
            {"type":"step_error","step":2,"error":{"message":"no","code":"SQLITE_ERROR"}}
            """);
  }

  private static String negated(int times) {
    return "{\"requests\":[{\"type\":\"batch\",\"batch\":{\"steps\":[{\"stmt\":{},\"condition\":"
        + "{\"type\":\"not\",\"cond\":".repeat(times)
        + "{\"type\":\"ok\",\"step\":0}"
        + "}".repeat(times)
        + "}]}}]}";
  }

  private PipelineRequest read(String body) {
    return Typed.read(json, ByteString.copyFromUtf8(body));
  }

  private String write(StreamRequest request, StreamResult result) {
    return Typed.write(json, request, result).toStringUtf8();
  }
}
