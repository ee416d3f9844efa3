package dev.flotilla.transport;

import static dev.flotilla.transport.TestNode.ECHO;
import static dev.flotilla.transport.TestNode.HOLD;
import static dev.flotilla.transport.TestNode.NOTE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.NodeRecord;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls have a time-out of an hour, so one that fails here was failed for another reason. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyNetworkTest {
  private static final String SECRET = "the fleet's secret";
  private static final BytesValue HELLO = text("hello");
  private static final Duration LONGER_THAN_PATIENCE = Duration.ofMillis(1_500);

  private final List<TestNode> nodes = new ArrayList<>();
  private final TestNode b = startB(0);
  private final TestNode a = start("a", SECRET, b.address);

  @AfterEach
  void close() {
    nodes.forEach(TestNode::close);
    assertThat(nodes).allSatisfy(node -> assertThat(node.halts).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void answersFailuresAndTimeOuts(String name) throws InterruptedException {
    TestNode server = name.equals("a") ? a : b;
    assertThat(a.call(name, ECHO, HELLO).join()).isEqualTo(HELLO);

    CompletableFuture<BytesValue> redirected = a.call(name, HOLD, HELLO);
    CompletableFuture<BytesValue> held = server.held.take();
    server.onLoop(() -> held.completeExceptionally(Failure.notLeader("not me", "c")));
    assertThat(failure(redirected))
        .extracting(Failure::code, Failure::getMessage, Failure::leader)
        .containsExactly(Code.NOT_LEADER, "not me", "c");

    var late = a.onLoop(() -> a.network.call(name, HOLD, HELLO, Duration.ofMillis(10)));
    assertThat(failure(late).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    var unserved = a.call(name, TestNode.method(9, Method.Lane.BULK), HELLO);
    assertThat(failure(unserved).code()).isEqualTo(Code.UNREACHABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "nobody"})
  void nothingCompletesInsideTheCall(String name) {
    assertThat(a.onLoop(() -> a.network.call(name, ECHO, HELLO, Duration.ZERO).isDone())).isFalse();
  }

  @Test
  void aPacedLaneAnswersEveryCall() {
    var paced = ECHO.on(Method.Lane.TRUNK);
    var calls = IntStream.range(0, 5_000).mapToObj(i -> a.call("b", paced, text("" + i))).toList();

    for (int i = 0; i < calls.size(); i++) {
      assertThat(calls.get(i).join()).isEqualTo(text("" + i));
    }
  }

  @Test
  void callToSelfIsNotEncoded() {
    assertThat(a.call("a", ECHO, HELLO).join()).isSameAs(HELLO);
  }

  @Test
  void messagesKeepTheirOrderFromBeforeTheConnectionExists() throws InterruptedException {
    IntStream.range(0, 5_000)
        .forEach(i -> a.loop.execute(() -> a.network.send("b", NOTE, text("" + i))));

    for (int i = 0; i < 5_000; i++) {
      assertThat(b.notes.take()).isEqualTo("a: " + i);
    }
  }

  @Test
  void messagesUpToTheLimitPassAndLargerOnesAreRefused() {
    BytesValue large = zeros(TestNode.MAX_MESSAGE_BYTES - 16);
    assertThat(a.call("b", ECHO, large).join().equals(large)).isTrue();

    assertThat(failure(a.call("b", ECHO, zeros(TestNode.MAX_MESSAGE_BYTES))).code())
        .isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void aSmallCallAndItsAnswerPassLargeOnes() throws InterruptedException {
    a.call("b", ECHO, HELLO).join();
    List<Integer> sizes = List.of(20 << 20, 1 << 20, 2 * FrameWriter.PART_BYTES - 4, 1);
    List<BytesValue> messages = sizes.stream().map(NettyNetworkTest::noise).toList();
    List<Integer> ended = new CopyOnWriteArrayList<>();
    Function<BytesValue, CompletableFuture<BytesValue>> echo =
        message ->
            a.network
                .call("b", ECHO, message, Duration.ofHours(1))
                .whenComplete((answer, _) -> ended.add(answer.getValue().size()));

    var echoes = a.onLoop(() -> messages.stream().map(echo).toList());
    assertThat(echoes.stream().map(CompletableFuture::join).toList().equals(messages)).isTrue();
    assertThat(ended).isEqualTo(sizes.reversed());

    var large = a.call("b", HOLD, HELLO);
    var small = a.call("b", HOLD, HELLO).thenApply(_ -> large.isDone());
    var held = List.of(b.held.take(), b.held.take());
    b.onLoop(() -> held.getFirst().complete(messages.getFirst()) && held.getLast().complete(HELLO));
    assertThat(small.join()).isFalse();
    assertThat(large.join().equals(messages.getFirst())).isTrue();
  }

  @Test
  void aCallGoesBackToACallerThatCannotBeDialled() throws InterruptedException {
    var back = HOLD.on(Method.Lane.BACK);
    assertThat(failure(b.call("a", back, HELLO)).code()).isEqualTo(Code.UNREACHABLE);
    a.call("b", ECHO, HELLO).join();
    assertThat(failure(b.call("a", ECHO, HELLO)).code()).isEqualTo(Code.UNREACHABLE);

    BytesValue large = noise(1 << 20);
    var forth = a.call("b", ECHO, large);
    assertThat(b.call("a", ECHO.on(Method.Lane.BACK), large).join().equals(large)).isTrue();
    assertThat(forth.join().equals(large)).isTrue();
    b.loop.execute(() -> b.network.send("a", NOTE.on(Method.Lane.BACK), HELLO));
    assertThat(a.notes.take()).isEqualTo("b: hello");

    var late = b.onLoop(() -> b.network.call("a", back, HELLO, Duration.ofMillis(10)));
    assertThat(failure(late).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    var cut = b.call("a", back, HELLO);
    a.close();
    assertThat(failure(cut).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void aReceiptGoesBackOnTheConnectionOfTheEntries() throws InterruptedException {
    a.call("b", ECHO.on(Method.Lane.REPLICATION), HELLO).join();
    b.loop.execute(() -> b.network.send("a", NOTE.on(Method.Lane.RECEIPT), HELLO));

    assertThat(a.notes.take()).isEqualTo("b: hello");
  }

  @ParameterizedTest
  @CsvSource({"REQUEST, BACK", "REPLICATION, RECEIPT"})
  void onlyASmallPacketThatHasYetToLeaveCanBeShared(Method.Lane forth, Method.Lane back) {
    a.call("b", ECHO.on(forth), HELLO).join();

    assertThat(a.onLoop(() -> a.network.isAboutToSend("b", forth))).isFalse();
    assertThat(canShareAfter(a, "b", forth, HELLO)).isTrue();
    assertThat(canShareAfter(b, "a", back, HELLO)).isTrue();
    assertThat(canShareAfter(a, "b", forth, noise(1 << 20))).isFalse();
  }

  private static boolean canShareAfter(
      TestNode from, String to, Method.Lane lane, BytesValue note) {
    return from.onLoop(() -> {
      from.network.send(to, NOTE.on(lane), note);
      return from.network.isAboutToSend(to, lane);
    });
  }

  @Test
  void aCallBackToAPausedCallerFails() {
    a.call("b", ECHO, HELLO).join();
    a.pause();

    assertThat(failure(b.call("a", ECHO.on(Method.Lane.BACK), HELLO)))
        .hasMessageContaining("silent");
  }

  @ParameterizedTest
  @CsvSource({"150000, 200", "100000, 200", "8000000, 40"})
  void anAccountsAnswersNeitherHoldUpNorCrowdOutAnothers(int bytes, int count) {
    var flat = TestNode.method(4, Method.Lane.REQUEST);
    byte[] busy = zeros(bytes).toByteArray();
    List<Runnable> answers = new ArrayList<>();
    Network.FlatHandler handler =
        (_, request, replies, tag) -> {
          int size =
              Integer.parseInt(Messages.parse(flat.request(), request).getValue().toStringUtf8());
          answers.add(() ->
              replies.answer(
                  tag,
                  size == bytes ? 1 : 2,
                  "",
                  Buffer.wrap(size == bytes ? busy : zeros(size).toByteArray())));
          if (answers.size() == count + 2) {
            answers.forEach(Runnable::run);
          }
        };
    CompletableFuture.runAsync(() -> b.network.serveFlat(flat, handler), b.loop).join();
    AtomicInteger served = new AtomicInteger();

    for (int i = 0; i < count; i++) {
      a.call("b", flat, text("" + bytes)).thenRun(served::incrementAndGet);
    }
    var others =
        a.onLoop(() ->
            Stream.of("1", "200000")
                .map(size -> a.network.call("b", flat, text(size), Duration.ofHours(1)))
                .map(call -> call.thenApply(_ -> served.get()))
                .toList());

    assertThat(others).allSatisfy(ahead -> assertThat(ahead.join()).isLessThan(10));
  }

  @Test
  void queueForPausedPeerIsBounded() {
    b.pause();
    BytesValue large = zeros(30 << 20);

    var calls =
        a.onLoop(() ->
            IntStream.range(0, 4)
                .mapToObj(_ -> a.network.call("b", ECHO, large, Duration.ofHours(1)))
                .toList());

    assertThat(failure(calls.getLast())).hasMessageContaining("too many messages");
  }

  @Test
  void deadPeerIsUnknownThenUnreachableThenFoundAgain() throws InterruptedException {
    CompletableFuture<BytesValue> sent = a.call("b", HOLD, HELLO);
    b.held.take();
    b.close();

    assertThat(failure(sent).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(failure(a.call("b", ECHO, HELLO)).code()).isEqualTo(Code.UNREACHABLE);
    startB(b.address.getPort());
    awaitEcho();
  }

  @Test
  void aDeadPeerIsSaidToBeGoneOnceAndAPausedOneIsNot() throws InterruptedException {
    BlockingQueue<String> gone = new LinkedBlockingQueue<>();
    a.loop.execute(() -> a.network.onPeerGone(gone::add));
    a.call("b", ECHO, HELLO).join();
    b.pause();
    assertThat(failure(a.call("b", ECHO, HELLO))).hasMessageContaining("silent");
    b.resume();
    awaitEcho();
    assertThat(gone).isEmpty();

    b.close();
    assertThat(gone.take()).isEqualTo("b");
    Thread.sleep(NettyNetwork.TICK.multipliedBy(6));
    assertThat(gone).isEmpty();
  }

  @Test
  void pausedPeerIsNoticedAndGetsNoCallUntilItIsBack() throws InterruptedException {
    a.call("b", ECHO, HELLO).join();
    b.pause();

    assertThat(failure(a.call("b", ECHO, HELLO)))
        .hasMessageContaining("silent")
        .returns(Code.OUTCOME_UNKNOWN, Failure::code);
    assertThat(failure(a.call("b", HOLD, HELLO)).code()).isEqualTo(Code.UNREACHABLE);
    b.resume();
    awaitEcho();
    assertThat(b.held).isEmpty();
  }

  @Test
  void aPatientCallIsAnsweredAfterASilenceThatFailsOthers() {
    a.call("b", ECHO, HELLO).join();
    b.pause();

    var patient = a.call("b", ECHO.patient(true), HELLO);
    assertThat(failure(a.call("b", ECHO, HELLO))).hasMessageContaining("silent");
    b.resume();

    assertThat(patient.join()).isEqualTo(HELLO);
  }

  @Test
  void callToPeerThatWasPausedAllAlongIsNeverSent() throws InterruptedException {
    b.pause();

    assertThat(failure(a.call("b", HOLD, HELLO)).code()).isEqualTo(Code.UNREACHABLE);
    b.resume();
    awaitEcho();
    assertThat(b.held).isEmpty();
  }

  @Test
  void slowHandlerAndOwnPauseAreNotSilence() throws InterruptedException {
    CompletableFuture<BytesValue> call = a.call("b", HOLD, HELLO);
    CompletableFuture<BytesValue> held = b.held.take();

    Thread.sleep(LONGER_THAN_PATIENCE);
    a.pause();
    Thread.sleep(LONGER_THAN_PATIENCE);
    a.resume();
    Thread.sleep(NettyNetwork.TICK.multipliedBy(3));
    b.onLoop(() -> held.complete(HELLO));

    assertThat(call.join()).isEqualTo(HELLO);
  }

  @Test
  void longTransferIsNotSilence() throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 0, b.address.getAddress())) {
      TestNode slow = start("a", SECRET, (InetSocketAddress) proxy.getLocalSocketAddress());
      BytesValue large = zeros(1 << 20);
      CompletableFuture<BytesValue> call = slow.call("b", ECHO, large);

      try (Socket near = proxy.accept();
          Socket far = new Socket(b.address.getAddress(), b.address.getPort())) {
        Thread.startVirtualThread(() -> trickle(near, far));
        Thread.startVirtualThread(() -> trickle(far, near));
        assertThat(call.join().equals(large)).isTrue();
      }
    }
  }

  @Test
  void aPeerThatIsSlowWithEveryHandshakeIsReachedInTheEnd() throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 0, b.address.getAddress())) {
      TestNode patient = start("a", SECRET, (InetSocketAddress) proxy.getLocalSocketAddress());
      patient.call("b", ECHO, HELLO);
      Thread.startVirtualThread(() -> {
        try {
          while (true) {
            Socket near = proxy.accept();
            Thread.startVirtualThread(() -> passOnLate(near));
          }
        } catch (IOException _) {
          // The test has closed the socket.
        }
      });

      int tries = 0;
      while (patient
          .call("b", ECHO.on(Method.Lane.URGENT), HELLO)
          .handle((_, thrown) -> thrown != null)
          .join()) {
        assertThat(++tries).isLessThan(300);
        Thread.sleep(100);
      }
    }
  }

  private void passOnLate(Socket accepted) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(4));
    try (Socket near = accepted;
        Socket far = new Socket(b.address.getAddress(), b.address.getPort())) {
      Thread.startVirtualThread(() -> trickle(near, far));
      trickle(far, near);
    } catch (IOException _) {
      // The test has ended.
    }
  }

  @Test
  void aPeerThatDropsEveryHandshakeIsDialledEverMoreSeldom() throws IOException {
    try (ServerSocket crowded = new ServerSocket(0, 0, b.address.getAddress())) {
      start("a", SECRET, (InetSocketAddress) crowded.getLocalSocketAddress())
          .call("b", ECHO, HELLO);
      long startNanos = System.nanoTime();
      for (int i = 0; i < 8; i++) {
        crowded.accept().close();
      }

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(2));
    }
  }

  @Test
  void inALargeFleetADeadPeerIsDialledSeldomUntilItIsMissed() throws InterruptedException {
    a.loop.execute(
        () -> IntStream.range(0, 20_000).forEach(i -> a.network.admit("other-" + i, b.address)));
    b.close();
    failure(a.call("b", ECHO, HELLO));
    Thread.sleep(NettyNetwork.TICK.multipliedBy(50));

    startB(b.address.getPort());
    Thread.sleep(NettyNetwork.TICK.multipliedBy(10));
    assertThat(a.onLoop(() -> a.network.isConnected("b"))).isFalse();
    awaitEcho();
  }

  @Test
  void aLaneCanBeOpenedBeforeItIsNeeded() throws InterruptedException {
    a.loop.execute(() -> a.network.connect("b", Method.Lane.REQUEST));

    while (b.call("a", ECHO.on(Method.Lane.BACK), HELLO).handle((it, _) -> it == null).join()) {
      Thread.sleep(10);
    }
    assertThat(a.onLoop(() -> a.network.isConnected("b"))).isTrue();
  }

  @Test
  void nodeOfAnotherFleetIsTurnedAway() {
    TestNode wrongSecret = start("a", "another secret", b.address);
    TestNode wrongName = start("stranger", SECRET, b.address);

    assertThat(failure(wrongSecret.call("b", HOLD, HELLO))).hasMessageContaining("node secret");
    assertThat(failure(wrongName.call("b", HOLD, HELLO))).hasMessageContaining("fleet files");
    assertThat(b.held).isEmpty();
  }

  @Test
  void aLaterNodeIsHeardOnlyWithTheSecretAndOnceItsRecordIsTaken() {
    List<String> introduced = new CopyOnWriteArrayList<>();
    b.loop.execute(() ->
        b.network.onIntroduced(record -> {
          introduced.add(record.getName());
          if (record.getName().equals("later")) {
            b.network.admit("later", a.address);
          }
        }));

    failure(introducing("impostor", "another secret").call("b", HOLD, HELLO));
    failure(introducing("removed", SECRET).call("b", HOLD, HELLO));
    assertThat(introducing("later", SECRET).call("b", ECHO, HELLO).join()).isEqualTo(HELLO);
    assertThat(introduced).containsOnly("removed", "later");
    assertThat(b.held).isEmpty();
  }

  @Test
  void aKnownNodeShowsItsRecordTooSinceItsAddressMayBeNew() {
    List<String> introduced = new CopyOnWriteArrayList<>();
    CompletableFuture.runAsync(
            () -> {
              b.network.admit("moved", a.address);
              b.network.onIntroduced(record -> introduced.add(record.getName()));
            },
            b.loop)
        .join();

    introducing("moved", SECRET).call("b", ECHO, HELLO).join();

    assertThat(introduced).contains("moved");
  }

  private TestNode introducing(String name, String secret) {
    TestNode node = start(name, secret, b.address);
    node.loop.execute(
        () -> node.network.introduceAs(NodeRecord.newBuilder().setName(name).build()));
    return node;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void callBeforeTheHandshakeClosesTheConnection(int bodyBytes) throws IOException {
    try (Socket socket = new Socket(b.address.getAddress(), b.address.getPort())) {
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(bodyBytes);
      out.writeByte(FrameSocket.CALL);
      out.writeLong(1);
      out.writeShort(HOLD.number());

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertThat(b.held).isEmpty();
    }
  }

  /** Copies about half a megabyte a second. */
  private static void trickle(Socket from, Socket to) {
    byte[] buffer = new byte[10_000];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; Thread.sleep(20)) {
        to.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException _) {
      // The test has closed the sockets.
    }
  }

  private void awaitEcho() throws InterruptedException {
    while (a.call("b", ECHO, HELLO).handle((_, thrown) -> thrown != null).join()) {
      Thread.sleep(10);
    }
  }

  private TestNode startB(int port) {
    nodes.add(
        new TestNode(
            new Identity("b", SECRET, null),
            port,
            Map.of("a", new InetSocketAddress("127.0.0.1", 0))));
    return nodes.getLast();
  }

  private TestNode start(String name, String secret, InetSocketAddress addressOfB) {
    nodes.add(new TestNode(new Identity(name, secret, null), 0, Map.of("b", addressOfB)));
    return nodes.getLast();
  }

  private static Failure failure(CompletableFuture<?> call) {
    return (Failure) call.handle((_, thrown) -> thrown).join();
  }

  private static BytesValue text(String text) {
    return BytesValue.of(ByteString.copyFromUtf8(text));
  }

  private static BytesValue noise(int count) {
    byte[] bytes = new byte[count];
    new Random(count).nextBytes(bytes);
    return BytesValue.of(ByteString.copyFrom(bytes));
  }

  private static BytesValue zeros(int count) {
    return BytesValue.of(ByteString.copyFrom(new byte[count]));
  }
}
