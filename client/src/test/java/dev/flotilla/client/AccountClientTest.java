package dev.flotilla.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class AccountClientTest {
  @Test
  void acceptPushesIsSetOnADatabaseOrOnTheOrganization() throws IOException {
    List<String> calls = new CopyOnWriteArrayList<>();
    HttpServer edge =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    edge.createContext(
        "/",
        call -> {
          String path = call.getRequestURI().getPath();
          String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
          calls.add(String.join(" ", call.getRequestMethod(), path, body));
          byte[] answer =
              (path.endsWith("acme") ? "{\"organization\": " + body + "}" : body).getBytes(UTF_8);
          call.sendResponseHeaders(200, answer.length);
          call.getResponseBody().write(answer);
          call.close();
        });
    edge.start();
    try (Http http = new Http(1)) {
      URI url = URI.create("http://127.0.0.1:" + edge.getAddress().getPort());
      AccountClient account =
          new EdgeClient(http, url, Duration.ofSeconds(30)).account("acme", "token");

      assertThat(account.setAcceptPushes("app", true).join().value()).isTrue();
      assertThat(account.setAcceptPushes(false).join().value()).isFalse();
    } finally {
      edge.stop(0);
    }
    assertThat(calls)
        .containsExactly(
            "PATCH /v1/organizations/acme/databases/app/configuration {\"accept_pushes\":true}",
            "PATCH /v1/organizations/acme {\"accept_pushes\":false}");
  }
}
