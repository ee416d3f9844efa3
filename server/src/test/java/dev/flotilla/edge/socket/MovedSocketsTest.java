package dev.flotilla.edge.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.ConnectionLimit;
import dev.flotilla.edge.http.HttpServer;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResponse;
import dev.flotilla.wire.shard.Answer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real WebSockets at an edge of two loops, of which one takes long for each statement. */
@Timeout(120)
class MovedSocketsTest implements QueryCall.Reader {
  private static final int CLIENTS = 40;
  private static final Duration WORK = Duration.ofMillis(1);

  private final EdgeRig rig = new EdgeRig();
  private final Queue<Throwable> halts = new ConcurrentLinkedQueue<>();
  @AutoClose private final NettyLoop first = new NettyLoop("first", halts::add);
  @AutoClose private final NettyLoop second = new NettyLoop("second", halts::add);
  private final HttpClient http = HttpClient.newHttpClient();
  private final List<Client> clients = new ArrayList<>();
  private volatile String slowLoop = "";

  @AfterEach
  void stopClients() {
    http.shutdownNow();
  }

  @Test
  void socketsLeaveTheBusierLoopWithTheirTokensAndStoredSql() throws InterruptedException {
    URI uri = startEdge();
    String token = rig.token(rig.peers.create("app", 1000));
    for (int i = 0; i < CLIENTS; i++) {
      // Enough to be charged for.
      clients.add(new Client(uri, token, "SELECT " + i + " ".repeat(10_000)));
    }

    for (String slow : List.of("first", "second", "first")) {
      slowLoop = slow;
      while (askAll().stream().filter(slow::equals).count() > CLIENTS * 2 / 5) {
        assertThat(halts).isEmpty();
      }
    }

    clients.forEach(client -> client.socket.abort());
    while (rig.api.budget().heldBytes() != 0) {
      LockSupport.parkNanos(WORK.toNanos());
    }
    assertThat(halts).isEmpty();
  }

  /** Answers a statement with its text and the loop's name. */
  @Override
  public boolean tryRead(QueryCall call) {
    String loop = Thread.currentThread().getName();
    if (loop.equals(slowLoop)) {
      LockSupport.parkNanos(WORK.toNanos());
    }
    Answer.Builder answer = Answer.newBuilder().setBaton(BatonFlags.UNUSED);
    for (StreamRequest request :
        Records.parse(PipelineRequest.parser(), call.requests.toByteString()).getRequestsList()) {
      StreamResponse.Builder response = answer.addResultsBuilder().getOkBuilder();
      if (request.hasClose()) {
        response.getCloseBuilder();
        answer.clearBaton();
      } else {
        var row = response.getExecuteBuilder().getResultBuilder().addRowsBuilder();
        row.addValuesBuilder().setText(request.getExecute().getStmt().getSqlBytes());
        row.addValuesBuilder().setText(ByteString.copyFromUtf8(loop));
      }
    }
    call.succeed(Buffer.of(answer.build()));
    return true;
  }

  /** Gives the loop that answered each client. */
  private List<String> askAll() throws InterruptedException {
    clients.forEach(Client::ask);
    List<String> loops = new ArrayList<>();
    for (Client client : clients) {
      loops.add(client.awaitAnswer());
    }
    return loops;
  }

  private URI startEdge() throws InterruptedException {
    rig.readWith(this);
    ConnectionLimit limit = new ConnectionLimit(rig.edge.context().metrics());
    List<HttpServer> servers =
        ClientLoop.open(
                rig.edge,
                Stream.of(first, second)
                    .map(loop -> rig.edge.context().on(loop, rig.world.random()))
                    .toList())
            .stream()
            .map(loop -> new HttpServer(loop.context(), rig.routes.at(loop), limit))
            .toList();
    HttpServer.balance(Map.of(first, servers.getFirst(), second, servers.getLast()));
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var listener = first.listen(anyPort, /* tls= */ null, servers.getFirst()::serve).sync();
    int port = ((InetSocketAddress) listener.channel().localAddress()).getPort();
    return URI.create("ws://127.0.0.1:" + port + "/db/acme/app/");
  }

  private final class Client implements WebSocket.Listener {
    private final BlockingQueue<JsonNode> replies = new LinkedBlockingQueue<>();
    private final StringBuilder partial = new StringBuilder();
    private final String sql;
    private final WebSocket socket;
    private int sent;
    private int answered;

    Client(URI uri, String token, String sql) throws InterruptedException {
      this.sql = sql;
      this.socket = http.newWebSocketBuilder().subprotocols("hrana2").buildAsync(uri, this).join();
      send("{'type':'hello','jwt':'" + token + "'}");
      assertThat(replies.take().get("type").asText()).isEqualTo("hello_ok");
      request("{'type':'store_sql','sql_id':5,'sql':'" + sql + "'}");
      nextResponse();
    }

    void ask() {
      request("{'type':'open_stream','stream_id':1}");
      request("{'type':'execute','stream_id':1,'stmt':{'sql_id':5}}");
      request("{'type':'close_stream','stream_id':1}");
    }

    String awaitAnswer() throws InterruptedException {
      nextResponse();
      JsonNode row = nextResponse().at("/result/rows/0");
      nextResponse();
      assertThat(row.at("/0/value").asText()).isEqualTo(sql);
      return row.at("/1/value").asText();
    }

    @Override
    public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean isLast) {
      partial.append(text);
      if (isLast) {
        replies.add(ApiJson.parse(ByteString.copyFromUtf8(partial.toString())));
        partial.setLength(0);
      }
      return WebSocket.Listener.super.onText(from, text, isLast);
    }

    private JsonNode nextResponse() throws InterruptedException {
      JsonNode reply = replies.take();
      assertThat(reply.get("type").asText()).as("%s", reply).isEqualTo("response_ok");
      assertThat(reply.get("request_id").asInt()).isEqualTo(++answered);
      return reply.get("response");
    }

    private void request(String request) {
      send("{'type':'request','request_id':" + ++sent + ",'request':" + request + "}");
    }

    private void send(String json) {
      socket.sendText(json.replace('\'', '"'), /* last= */ true).join();
    }
  }
}
