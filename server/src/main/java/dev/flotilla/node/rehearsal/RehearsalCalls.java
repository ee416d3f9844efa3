package dev.flotilla.node.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/**
 * HTTP calls to a private fleet. They use the JDK's blocking client, since a larger one would take
 * the compilers' time, and one on Netty would spoil the profiles of the server's code. Thread-safe.
 */
public final class RehearsalCalls {
  record Reply(int status, String body) {}

  private static final int TIMEOUT_MILLIS = 40_000;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** These tries outlast a new fleet's start on a starved core. */
  private static final int MAX_TRIES = 600;

  final String adminToken;

  private final List<URI> edges;
  private final SSLSocketFactory tls;
  private final Future<?> end;

  public RehearsalCalls(List<URI> edges, String adminToken, Certificate authority, Future<?> end)
      throws IOException {
    this.adminToken = adminToken;
    this.edges = edges;
    this.tls = trusting(authority);
    this.end = end;
  }

  private static SSLSocketFactory trusting(Certificate authority) throws IOException {
    try {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry("fleet", authority);
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot trust the private fleet's authority", e);
    }
  }

  /**
   * Repeats a call until it has a definite answer. A change needs a {@code key} for that, and the
   * others take an empty one. Throws {@link CancellationException} once the rehearsal has ended.
   */
  Reply call(int edge, String method, String path, String token, String key, String body)
      throws IOException, InterruptedException {
    for (int tries = 1; !end.isDone(); tries++) {
      Reply reply = send(edges.get(edge % edges.size()).resolve(path), method, token, key, body);
      if (reply.status < 429) {
        return reply;
      }
      if (tries == MAX_TRIES) {
        throw new IOException("%s %s keeps getting %s".formatted(method, path, reply));
      }
      Thread.sleep(RETRY_PAUSE);
    }
    throw new CancellationException();
  }

  private Reply send(URI url, String method, String token, String key, String body)
      throws IOException {
    HttpURLConnection http = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    if (http instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(tls);
    }
    http.setConnectTimeout(TIMEOUT_MILLIS);
    http.setReadTimeout(TIMEOUT_MILLIS);
    http.setRequestMethod(method);
    http.setRequestProperty("Authorization", "Bearer " + token);
    if (!key.isEmpty()) {
      http.setRequestProperty("Idempotency-Key", key);
    }
    if (!body.isEmpty()) {
      http.setRequestProperty("Content-Type", "application/json");
      http.setDoOutput(true);
      try (OutputStream out = http.getOutputStream()) {
        out.write(body.getBytes(UTF_8));
      }
    }
    int status = http.getResponseCode();
    try (InputStream in = status < 400 ? http.getInputStream() : http.getErrorStream()) {
      return new Reply(status, in == null ? "" : new String(in.readAllBytes(), UTF_8));
    }
  }
}
