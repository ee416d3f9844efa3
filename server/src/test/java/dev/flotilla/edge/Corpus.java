package dev.flotilla.edge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.flotilla.wire.hrana.CursorRequest;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.SocketWire.FromClient;
import java.util.List;
import java.util.stream.Stream;

/** Valid requests that between them use every field, for the fuzzer to start from. */
final class Corpus {
  /** {@code line} is a method and a path. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Call(String line, byte[] body) {}

  private static final String JSON_STATEMENT =
      """
      {'sql':'INSERT INTO t VALUES (?), (?), (?), (?), (:a) RETURNING *','want_rows':true,
       'args':[{'type':'integer','value':'7'},{'type':'float','value':1.5},{'type':'null'},
               {'type':'blob','base64':'AP8'}],
       'named_args':[{'name':'a','value':{'type':'text','value':'é'}}]}\
      """;

  private static final String JSON_BATCH =
      """
      {'steps':[{'stmt':{'sql':'BEGIN'}},{'condition':{'type':'ok','step':0},'stmt':%s},
       {'condition':{'type':'and','conds':[{'type':'not','cond':{'type':'error','step':1}},
         {'type':'or','conds':[{'type':'is_autocommit'}]}]},'stmt':{'sql_id':1}},
       {'stmt':{'sql':'ROLLBACK'}}]}\
      """
          .formatted(JSON_STATEMENT);

  private static final String PROTO_STATEMENT =
      """
      {sql: 'SELECT ?, ?, ?, ?, :a' want_rows: true args {integer: 7} args {float: 1.5}
       args {null {}} args {blob: 'b'} named_args {name: 'a' value {text: 'text'}}}\
      """;

  private static final String PROTO_BATCH =
      """
      {steps {stmt %s} steps {condition {step_ok: 0} stmt {sql_id: 1}}
       steps {condition {and {conds {not {step_error: 1}} conds {or {conds {is_autocommit {}}}}}}
              stmt {sql: 'SELECT 1'}}}\
      """
          .formatted(PROTO_STATEMENT);

  static final List<Call> QUERIES =
      List.of(
          json(
              "POST /db/acme/app/v3/pipeline",
              """
              {'baton':null,'requests':[{'type':'store_sql','sql_id':1,'sql':'SELECT * FROM t LIMIT 3'},
               {'type':'batch','batch':%s},{'type':'describe','sql_id':1},{'type':'get_autocommit'},
               {'type':'sequence','sql':'SELECT 1; DELETE FROM t'},{'type':'close_sql','sql_id':1},
               {'type':'close'}]}\
              """
                  .formatted(JSON_BATCH)),
          json(
              "POST /db/acme/app/v2/pipeline",
              "{'requests':[{'type':'execute','stmt':%s},{'type':'close'}]}"
                  .formatted(JSON_STATEMENT)),
          json("POST /db/acme/app/v3/cursor", "{'baton':null,'batch':%s}".formatted(JSON_BATCH)),
          new Call(
              "POST /db/acme/app/v3-protobuf/pipeline",
              proto(
                  PipelineRequest.class,
                  """
                  requests {store_sql {sql_id: 1 sql: 'SELECT 2'}} requests {execute {stmt %s}}
                  requests {batch {batch %s}} requests {describe {sql_id: 1}} requests {close {}}\
                  """
                      .formatted(PROTO_STATEMENT, PROTO_BATCH))),
          new Call(
              "POST /db/acme/app/v3-protobuf/cursor",
              proto(CursorRequest.class, "batch " + PROTO_BATCH)));

  static final List<Call> MANAGEMENT =
      Stream.of(
              "POST /databases {'name':'new','group':'default','token':true,'size_limit':'1.5mb'}",
              "POST /databases"
                  + " {'name':'new','seed':{'type':'database','name':'app','timestamp':'2027-01-05T09:30:00Z'}}",
              "PATCH /databases/new/configuration {'size_limit':4096,'block_reads':false}",
              "DELETE /databases/new ",
              "GET /databases?limit=10&cursor=a&group=default ",
              "POST /databases/app/auth/tokens?expiration=2w1d30m&authorization=read-only ",
              "POST /groups {'name':'team','location':'site-1'}")
          .map(text -> text.split(" ", 3))
          .map(parts -> json(parts[0] + " /v1/organizations/acme" + parts[1], parts[2]))
          .toList();

  private Corpus() {}

  static List<byte[]> jsonConversation(String token) {
    Stream<String> requests =
        Stream.of(
                "'open_stream','stream_id':1",
                "'store_sql','sql_id':1,'sql':'SELECT 2'",
                "'execute','stream_id':1,'stmt':" + JSON_STATEMENT,
                "'batch','stream_id':1,'batch':" + JSON_BATCH,
                "'open_cursor','stream_id':1,'cursor_id':2,'batch':" + JSON_BATCH,
                "'fetch_cursor','cursor_id':2,'max_count':3",
                "'close_cursor','cursor_id':2",
                "'sequence','stream_id':1,'sql':'DELETE FROM t'",
                "'describe','stream_id':1,'sql_id':1",
                "'get_autocommit','stream_id':1",
                "'close_sql','sql_id':1",
                "'close_stream','stream_id':1")
            .map(request -> "{'type':'request','request_id':1,'request':{'type':" + request + "}}");
    return Stream.concat(Stream.of("{'type':'hello','jwt':'" + token + "'}"), requests)
        .map(Corpus::json)
        .toList();
  }

  static List<byte[]> protobufConversation(String token) {
    Stream<String> requests =
        Stream.of(
                "open_stream {id: 1}",
                "store_sql {sql_id: 1 sql: 'SELECT 2'}",
                "execute {stream_id: 1 stmt " + PROTO_STATEMENT + "}",
                "batch {stream_id: 1 batch " + PROTO_BATCH + "}",
                "open_cursor {stream_id: 1 cursor_id: 2 batch " + PROTO_BATCH + "}",
                "fetch_cursor {cursor_id: 2 max_count: 3}",
                "close_cursor {id: 2}",
                "sequence {stream_id: 1 sql: 'SELECT 1'}",
                "describe {stream_id: 1 sql_id: 1}",
                "get_autocommit {id: 1}",
                "close_sql {id: 1}",
                "close_stream {id: 1}")
            .map(request -> "request {request_id: 1 " + request + "}");
    return Stream.concat(Stream.of("hello {jwt: '" + token + "'}"), requests)
        .map(text -> proto(FromClient.class, text))
        .toList();
  }

  private static Call json(String line, String body) {
    return new Call(line, json(body));
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static byte[] proto(Class<? extends Message> type, String text) {
    try {
      return TextFormat.parse(text, type).toByteArray();
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
