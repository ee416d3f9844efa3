package dev.flotilla.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpTest {
  private static final Duration LONG = Duration.ofSeconds(30);

  private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final URI url = URI.create("http://127.0.0.1:" + server.getLocalPort());
  private final Http http = new Http(1);

  HttpTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    http.close();
    server.close();
  }

  @Test
  void anErrorKeepsItsStatusHeadersAndCodeAndTheConnectionIsUsedAgain() throws IOException {
    CompletableFuture<Reply<String>> first = delete(LONG);
    CompletableFuture<Reply<String>> second = delete(LONG);
    try (Socket socket = server.accept()) {
      answer(socket, 503, "{\"code\": \"UNAVAILABLE\", \"message\": \"no leader\"}");
      answer(socket, 200, "{\"database\": \"app\"}");

      Reply<String> error = first.join();
      assertThat(error.refused()).isTrue();
      assertThat(error.headers().get("retry-after")).isEqualTo("1");
      assertThat(error.code()).isEqualTo("UNAVAILABLE");
      assertThat(error.message()).isEqualTo("no leader");
      assertThat(second.join().value()).isEqualTo("app");
    }
  }

  @Test
  void aRequestThatCannotConnectWasNotSent() throws IOException {
    server.close();

    assertThat(delete(LONG).join().status()).isEqualTo(Reply.NOT_SENT);
  }

  @Test
  void aRequestThatTimesOutInTheQueueWasNotSentButOneOnTheWireIsInDoubt() throws IOException {
    CompletableFuture<Reply<String>> sent = delete(LONG);
    try (Socket socket = server.accept()) {
      readRequest(socket);
      assertThat(delete(Duration.ofMillis(20)).join().status()).isEqualTo(Reply.NOT_SENT);
    }

    assertThat(sent.join().status()).isEqualTo(Reply.LOST);
    assertThat(sent.join().unknown()).isTrue();
  }

  @Test
  void successWithAnotherBodyIsMalformed() throws IOException {
    CompletableFuture<Reply<String>> reply = delete(LONG);
    try (Socket socket = server.accept()) {
      answer(socket, 200, "{}");

      assertThat(reply.join().status()).isEqualTo(Reply.MALFORMED);
    }
  }

  private CompletableFuture<Reply<String>> delete(Duration timeout) {
    return new EdgeClient(http, url, timeout).account("acme", "token").deleteDatabase("app", "");
  }

  private static void readRequest(Socket socket) throws IOException {
    BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    assertThat(in.lines().takeWhile(line -> !line.isEmpty()))
        .startsWith("DELETE /v1/organizations/acme/databases/app HTTP/1.1");
  }

  private static void answer(Socket socket, int status, String body) throws IOException {
    readRequest(socket);
    String response = "HTTP/1.1 %d X\r\nRetry-After: 1\r\nContent-Length: %d\r\n\r\n%s";
    socket.getOutputStream().write(response.formatted(status, body.length(), body).getBytes(UTF_8));
  }
}
