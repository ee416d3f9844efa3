package dev.flotilla.transport;

import static dev.flotilla.transport.TestNode.ECHO;
import static dev.flotilla.transport.TestNode.HOLD;
import static dev.flotilla.transport.TestNode.NOTE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A busy machine can only add time, so these tests judge the quickest of several calls. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DelayLineTest {
  private static final BytesValue HELLO = BytesValue.of(ByteString.copyFromUtf8("hello"));

  private final TestNode b =
      new TestNode(
          new Identity("b", "secret", null), 0, Map.of("a", new InetSocketAddress("127.0.0.1", 0)));
  private final TestNode a =
      new TestNode(new Identity("a", "secret", null), 0, Map.of("b", b.address));

  @AfterEach
  void close() {
    a.close();
    b.close();
    assertThat(a.halts).isEmpty();
    assertThat(b.halts).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"2, 300", "200, 5"})
  void aCallTakesOneRoundTrip(int millis, int tries) {
    Duration roundTrip = separateBy(millis);

    assertThat(quickestEcho(HELLO, tries))
        .isBetween(roundTrip, roundTrip.multipliedBy(14).dividedBy(10));
  }

  @Test
  void theFirstCallAlsoPaysForConnectingAndForTheHandshake() {
    Duration roundTrip = separateBy(100);

    assertThat(timeEcho(HELLO)).isGreaterThan(roundTrip.multipliedBy(3));
  }

  @Test
  void aLargeMessageNeedsNoMoreRoundTripsThanASmallOne() {
    byte[] noise = new byte[24 << 20];
    new Random(1).nextBytes(noise);
    Duration roundTrip = separateBy(500);
    timeEcho(HELLO);

    assertThat(quickestEcho(BytesValue.of(ByteString.copyFrom(noise)), 3))
        .isLessThan(roundTrip.multipliedBy(3));
  }

  @Test
  void whatWasSentBeforeADeathArrivesLateAndSoDoesTheNewsOfIt() throws InterruptedException {
    Duration oneWay = separateBy(200).dividedBy(2);
    timeEcho(HELLO);
    CompletableFuture<BytesValue> cut = b.call("a", HOLD.on(Method.Lane.BACK), HELLO);
    a.held.take();

    Stopwatch sinceSent = Stopwatch.createStarted();
    CompletableFuture<Duration> news = cut.handle((_, _) -> sinceSent.elapsed());
    CompletableFuture<Void> flushed = new CompletableFuture<>();
    a.loop.execute(() -> {
      a.network.send("b", NOTE.on(Method.Lane.REQUEST), HELLO);
      a.loop.atEndOfTurn(() -> flushed.complete(null));
    });
    flushed.join();
    a.close();

    assertThat(b.notes.take()).isEqualTo("a: hello");
    assertThat(sinceSent.elapsed()).isGreaterThan(oneWay);
    assertThat(news.join()).isGreaterThan(oneWay);
    assertThat(cut.exceptionNow()).hasMessageNotContaining("silent");
  }

  private Duration separateBy(int millis) {
    Duration roundTrip = Duration.ofMillis(millis);
    CompletableFuture.runAsync(() -> a.network.addRoundTrip("b", roundTrip), a.loop).join();
    CompletableFuture.runAsync(() -> b.network.addRoundTrip("a", roundTrip), b.loop).join();
    return roundTrip;
  }

  private Duration quickestEcho(BytesValue message, int tries) {
    return Collections.min(Stream.generate(() -> timeEcho(message)).limit(tries).toList());
  }

  private Duration timeEcho(BytesValue message) {
    Stopwatch watch = Stopwatch.createStarted();
    BytesValue answer = a.call("b", ECHO, message).join();
    Duration taken = watch.elapsed();
    assertThat(answer.equals(message)).isTrue();
    return taken;
  }
}
