package dev.flotilla.node.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.flotilla.auth.KeySet;
import dev.flotilla.edge.JwksOrigins;
import dev.flotilla.edge.JwksOrigins.Place;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Only a server of the test's own, on loopback, is ever called. Other addresses are only judged.
 */
class KeyFetcherTest {
  private static final String JWKS =
      """
      {"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "one", "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}
      """;
  private static final String PUBLIC = "203.0.114.1";
  private static final JwksOrigins ANY_PUBLIC = new JwksOrigins(List.of("public"));
  private static final Place TENANTS = ANY_PUBLIC.check("https://id.test/keys");

  private final List<String> paths = new CopyOnWriteArrayList<>();
  private final List<String> lookUps = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.1.2.3",
        "10.0.0.1",
        "100.64.0.1",
        "127.0.0.2",
        "169.254.1.1",
        "172.31.255.255",
        "192.168.0.1",
        "198.19.0.1",
        "224.0.0.1",
        "255.255.255.255",
        "::",
        "::1",
        "::ffff:10.0.0.1",
        "::10.0.0.1",
        "64:ff9b::a00:1",
        "2001::1",
        "2002:a00:1::",
        "fd00::1",
        "fe80::1",
        "ff02::1"
      })
  void oneAddressThatIsNotPublicRefusesAName(String address) {
    assertThatIOException()
        .isThrownBy(() -> resolvingTo(List.of(), PUBLIC, address).addressesOf(TENANTS));
  }

  @ParameterizedTest
  @ValueSource(strings = {PUBLIC, "100.128.0.1", "172.32.0.1", "2001:200::1", "2a00::1"})
  void aPublicAddressPassesUnlessItIsOneOfTheFleets(String address) throws IOException {
    assertThat(resolvingTo(List.of(), address).addressesOf(TENANTS)).hasSize(1);
    assertThatIOException()
        .isThrownBy(() -> resolvingTo(List.of("node"), address).addressesOf(TENANTS));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://id.test/",
        "https://id.test:8443/",
        "https://user@id.test/",
        "https://id.test/a b",
        "https://id.test/\r\nHost: other",
        "file:///keys",
        "id.test"
      })
  void onlyHttpsOnItsOwnPortIsPublic(String url) {
    assertThatThrownBy(() -> ANY_PUBLIC.check(url)).hasMessageContaining("jwks_url");
  }

  @Test
  void nothingIsFetchedUntilTheOperatorAllowsIt() {
    assertThatThrownBy(() -> JwksOrigins.NONE.check("https://id.test/"))
        .hasMessageContaining("jwks_origins");
    assertThatThrownBy(
            () -> new JwksOrigins(List.of("https://id.test")).check("https://id.test.other/"))
        .hasMessageContaining("jwks_origins");
  }

  @Test
  void aNameThatLeadsToLoopbackIsNotCalled() {
    answer(200, JWKS);
    Place unnamed =
        new Place("id.test", port(), /* isSecure= */ false, "/keys", /* isNamed= */ false);

    assertThatThrownBy(() -> fetch(unnamed)).hasMessageContaining("out of reach");
    assertThat(paths).isEmpty();
  }

  @Test
  void aNamedOriginIsResolvedOnceAndCalled() {
    answer(200, JWKS);

    assertThat(fetch(named()).has("one")).isTrue();
    assertThat(paths).containsExactly("/keys?v=1");
    assertThat(lookUps).containsExactly("id.test");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"keys\": []}", "{\"keys\": [{\"kty\": \"oct\", \"k\": \"c2VjcmV0\"}]}"})
  void aSetWithNoKeyToUseIsAnAnswer(String jwks) {
    answer(200, jwks);

    assertThat(fetch(named()).keys()).isEmpty();
  }

  @Test
  void aRedirectIsNotFollowed() {
    answer(302, JWKS);

    assertThatThrownBy(() -> fetch(named())).hasMessageContaining("status 200");
    assertThat(paths).hasSize(1);
  }

  @Test
  void aLongAnswerIsRefused() {
    answer(200, JWKS + " ".repeat(64 << 10));

    assertThatThrownBy(() -> fetch(named())).hasMessageContaining("65536 bytes");
  }

  @Test
  void anAnswerIsNeverQuoted() {
    answer(200, "{\"secret\": secret");

    assertThatThrownBy(() -> fetch(named()))
        .hasMessageContaining("JWKS")
        .hasMessageNotContaining("secret");
  }

  @Test
  void aSilentServerIsGivenUp() {
    serve(_ -> {});

    assertThatThrownBy(() -> fetch(named())).hasMessageContaining("did not answer in 3 s");
  }

  private Place named() {
    String origin = "http://id.test:" + port();
    return new JwksOrigins(List.of(origin)).check(origin + "/keys?v=1");
  }

  private int port() {
    return server.getAddress().getPort();
  }

  private KeySet fetch(Place place) {
    return resolvingTo(List.of(), "127.0.0.1").fetch(place).join();
  }

  private KeyFetcher resolvingTo(List<String> ownHosts, String... addresses) {
    return new KeyFetcher(
        host -> {
          lookUps.add(host);
          return Stream.of(addresses).map(InetAddress::ofLiteral).toList();
        },
        ownHosts);
  }

  private void answer(int status, String body) {
    serve(exchange -> {
      exchange.getResponseHeaders().add("Location", "/elsewhere");
      exchange.sendResponseHeaders(status, 0);
      try (var output = exchange.getResponseBody()) {
        output.write(body.getBytes(UTF_8));
      }
    });
  }

  private void serve(HttpHandler handler) {
    server.createContext(
        "/",
        exchange -> {
          paths.add(exchange.getRequestURI().toString());
          handler.handle(exchange);
        });
  }
}
