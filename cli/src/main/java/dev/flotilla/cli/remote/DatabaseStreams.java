package dev.flotilla.cli.remote;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Trust;
import dev.flotilla.transfer.QuotedLineEnds;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/** The calls on one database whose bodies are too large to hold in memory. */
public final class DatabaseStreams implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /** An answer that is not a success. */
  public static final class RefusedException extends IOException {
    private final int status;

    RefusedException(int status, String message) {
      super(message);
      this.status = status;
    }

    public int status() {
      return status;
    }

    public boolean appliedNothing() {
      return status < 500 || status == 503;
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .sslContext(Trust.forJdk())
          .connectTimeout(CONNECT_TIMEOUT)
          .build();
  private final URI base;
  private final String token;

  public DatabaseStreams(Target target, String name) throws IOException {
    this(target.edge().url(), target.organization().slug(), name, target.databaseToken(name));
  }

  public DatabaseStreams(URI edge, String slug, String name, String token) {
    this.base =
        edge.resolve("/db/" + EdgeClient.segment(slug) + "/" + EdgeClient.segment(name) + "/");
    this.token = token;
  }

  /** {@code length} is 0 if it is not known. */
  public void upload(InputStream body, long length, QuotedLineEnds reading) throws IOException {
    BodyPublisher stream = BodyPublishers.ofInputStream(() -> body);
    BodyPublisher sized = length == 0 ? stream : BodyPublishers.fromPublisher(stream, length);
    String query =
        reading == QuotedLineEnds.REFUSE ? "" : "?" + QuotedLineEnds.PARAMETER + "=" + reading;
    send(HttpRequest.newBuilder(base.resolve("v1/upload" + query)).POST(sized)).body().close();
  }

  public HttpResponse<InputStream> download(String path) throws IOException {
    return send(HttpRequest.newBuilder(base.resolve(path)));
  }

  private HttpResponse<InputStream> send(HttpRequest.Builder request) throws IOException {
    HttpResponse<InputStream> response;
    try {
      request.header("Authorization", "Bearer " + token);
      response = http.send(request.build(), BodyHandlers.ofInputStream());
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    } catch (IOException e) {
      throw new IOException("the connection to " + base.getAuthority() + " failed: " + e, e);
    }
    if (response.statusCode() != 200) {
      throw new RefusedException(response.statusCode(), reason(response));
    }
    return response;
  }

  private static String reason(HttpResponse<InputStream> response) throws IOException {
    String status = "the answer was HTTP status " + response.statusCode();
    try (InputStream body = response.body()) {
      return new ObjectMapper().readTree(body).path("message").asText(status);
    } catch (JacksonException e) {
      return status;
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
