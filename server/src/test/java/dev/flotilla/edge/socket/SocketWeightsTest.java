package dev.flotilla.edge.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.FakePeers;
import dev.flotilla.edge.Wire;
import dev.flotilla.hrana.SocketOperation;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Heap;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.shard.TableRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares what a socket's holders keep of the heap with what the node's pool is told. */
class SocketWeightsTest {
  /** What a collection leaves varies by less than this. */
  private static final long NOISE_BYTES = 1 << 20;

  private static final String HELLO = "hello";
  private static final String OPEN = "{'type':'open_stream','stream_id':#}";
  private static final String CLOSE = "{'type':'close_stream','stream_id':#}";
  private static final String RUN = "{'type':'execute','stream_id':#,'stmt':{'sql':'a'}}";
  private static final String RUN_ON_FIRST = RUN.replace("#", "0");
  private static final String STORE = "{'type':'store_sql','sql_id':#,'sql':''}";
  private static final String CURSOR =
      "{'type':'open_cursor','stream_id':0,'cursor_id':#,'batch':{'steps':[{'stmt':{'sql':'a'}}]}}";

  /** Each socket sends each message in turn for the ids from 1 on, or all of them for each id. */
  @SuppressWarnings("ImmutableEnumChecker") // The lists are.
  private enum Holder {
    IDLE_STREAM(SocketOperation.OpenStream.class, 40, 1_000, OPEN),
    USED_STREAM(SocketOperation.OpenStream.class, 10, 1_000, OPEN, RUN),
    FAILED_STREAM(SocketOperation.OpenStream.class, 10, 1_000, OPEN, RUN),
    REFUSED_STREAM(SocketOperation.OpenStream.class, 20, 2_000, OPEN),
    CLOSED_STREAM(SocketOperation.CloseStream.class, 100, 1_000, OPEN),
    EMPTY_TEXT(SocketOperation.StoreText.class, 20, 4_000, STORE),
    WIDE_TEXT(
        SocketOperation.StoreText.class,
        5,
        100,
        STORE.replace("''", "'€" + "x".repeat(20_000) + "'")),
    CLOSED_TEXT(SocketOperation.CloseText.class, 40, 4_000, STORE),
    CURSOR(SocketOperation.OpenCursor.class, 10, 1_000, SocketWeightsTest.CURSOR),
    FETCHED_CURSOR(
        SocketOperation.FetchCursor.class,
        10,
        1_000,
        SocketWeightsTest.CURSOR,
        "{'type':'fetch_cursor','cursor_id':#,'max_count':1}"),
    CLOSED_CURSOR(SocketOperation.CloseCursor.class, 10, 1_000, SocketWeightsTest.CURSOR),
    UNUSABLE_CURSOR(
        SocketOperation.OpenCursor.class,
        20,
        1_000,
        SocketWeightsTest.CURSOR.replace("'a'", "'\\ud83d'")),
    CURSOR_AFTER_HELLO(SocketOperation.OpenCursor.class, 2, 300, HELLO, SocketWeightsTest.CURSOR),
    WAITING_REQUEST(SocketOperation.Run.class, 10, 1_000, RUN_ON_FIRST),
    WAITING_REQUEST_AFTER_HELLO(SocketOperation.Run.class, 2, 300, HELLO, RUN_ON_FIRST),
    LARGE_TOKEN(SocketOperation.Run.class, 400, 1, HELLO);

    final Class<?> operation;
    final int sockets;
    final int each;
    final List<String> messages;

    Holder(Class<?> operation, int sockets, int each, String... messages) {
      this.operation = operation;
      this.sockets = sockets;
      this.each = each;
      this.messages = List.of(messages);
    }

    /** What is sent for each id afterward. */
    List<String> endings() {
      return switch (this) {
        case CLOSED_STREAM -> List.of(CLOSE);
        case CLOSED_TEXT -> List.of("{'type':'close_sql','sql_id':#}");
        case CLOSED_CURSOR -> List.of("{'type':'close_cursor','cursor_id':#}");
        default -> List.of();
      };
    }
  }

  private final EdgeRig rig = new EdgeRig();
  private final Database app = rig.peers.create("app", 1000);
  private final String tokenForTables = tokenForTables();

  @Test
  void everyOperationHasItsCase() {
    Set<Class<?>> weighed = Set.copyOf(Stream.of(Holder.values()).map(it -> it.operation).toList());

    assertThat(recordsOf(SocketOperation.class)).allMatch(weighed::contains);
  }

  @ParameterizedTest
  @EnumSource
  void keepsLittleMoreThanItClaimsAndNothingOnceClosed(Holder holder) {
    long emptyBytes = Heap.liveBytes();
    List<Wire> sockets =
        new ArrayList<>(Stream.generate(this::open).limit(holder.sockets).toList());
    long liveBefore = Heap.liveBytes();
    long claimedBefore = claimedBytes();
    if (holder.name().startsWith("WAITING")) {
      rig.peers.queryTime = Duration.ofSeconds(5);
    } else if (holder == Holder.FAILED_STREAM) {
      rig.peers.queryFailure = Optional.of(Code.BAD_REQUEST.because("it has failed"));
    }

    for (Wire socket : sockets) {
      send(socket, holder.each, holder.messages);
      send(socket, holder.each, holder.endings());
    }

    assertThat(sockets).allMatch(socket -> socket.channel.isOpen());
    assertThat(Heap.liveBytes() - liveBefore)
        .isLessThan((claimedBytes() - claimedBefore) * 3 / 2 + NOISE_BYTES);
    sockets.forEach(socket -> socket.channel.close());
    sockets.getFirst().runFor(Duration.ofMinutes(2));
    sockets.clear();
    rig.peers.queries.clear();
    assertThat(claimedBytes()).isZero();
    assertThat(Heap.liveBytes() - emptyBytes).isLessThan(4 * NOISE_BYTES);
  }

  @Test
  void idleStreamsPastTheirDatabasesShareCostOnlyItsOwnSockets() {
    Wire sibling = open(rig.peers.create("sibling", 1000));
    List<Wire> sockets = new ArrayList<>();
    while (sockets.size() < 200 && sockets.stream().allMatch(it -> it.channel.isOpen())) {
      sockets.add(open());
      send(sockets.getLast(), 1_000, List.of(OPEN));
    }

    assertThat(sockets).hasSizeBetween(100, 150);
    sibling.send(frame(request(RUN_ON_FIRST)));
    assertThat(sibling.takeThrough("\"execute\"")).contains("response_ok");
  }

  @Test
  void storedSqlThatRequestsNameCountsAsLargeRequests() {
    Wire socket = open();
    send(socket, 1, List.of(STORE.replace("''", "'" + "x".repeat(300_000) + "'")));
    rig.runUpDebt(new Tenant(FakePeers.ACCOUNT, "app"));

    socket.send(frame(request("{'type':'execute','stream_id':0,'stmt':{'sql_id':1}}")));

    assertThat(socket.takeThrough("OVERLOADED")).contains("large requests waiting");
  }

  private long claimedBytes() {
    return rig.edge.context().heap().total();
  }

  private Wire open() {
    return open(app);
  }

  private Wire open(Database database) {
    Wire socket = rig.connect();
    var _ =
        socket.call(
            "GET",
            "/db/acme/%s/".formatted(database.getName()),
            "",
            "",
            "Connection: Upgrade",
            "Upgrade: websocket",
            "Sec-WebSocket-Version: 13",
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
            "Sec-WebSocket-Protocol: hrana3");
    socket.send(
        Bytes.concat(frame(hello(rig.token(database))), frame(request(OPEN.replace("#", "0")))));
    var _ = socket.takeThrough("open_stream");
    return socket;
  }

  private void send(Wire socket, int count, List<String> messages) {
    IntFunction<Stream<String>> forId =
        id ->
            messages.stream()
                .map(it ->
                    it.equals(HELLO) ? hello(tokenForTables) : request(it.replace("#", "" + id)));
    if (messages.isEmpty()) {
      return;
    }
    socket.send(
        Bytes.concat(
            IntStream.rangeClosed(1, count)
                .boxed()
                .flatMap(forId::apply)
                .map(SocketWeightsTest::frame)
                .toArray(byte[][]::new)));
    socket.runFor(Duration.ofMillis(30));
    socket.dropReceived();
    rig.peers.queries.clear();
  }

  /** Its names are short, so that it has many. */
  private String tokenForTables() {
    TableRules.Builder rules = TableRules.newBuilder();
    IntStream.range(0, 250).forEach(i -> rules.putOnTable(Integer.toString(i, 36), 1));
    return rig.edge
        .management()
        .databases()
        .token(EdgeRig.ORG, app, TokenTerms.FULL.limitedTo(rules.build()));
  }

  private static String hello(String token) {
    return "{'type':'hello','jwt':'" + token + "'}";
  }

  private static String request(String request) {
    return "{'type':'request','request_id':1,'request':" + request + "}";
  }

  private static byte[] frame(String json) {
    return Wire.frame(0x81, json.replace('\'', '"').getBytes(UTF_8));
  }

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(SocketWeightsTest::recordsOf)
        : Stream.of(type);
  }
}
