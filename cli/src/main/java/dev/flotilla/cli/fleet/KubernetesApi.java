package dev.flotilla.cli.fleet;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.net.HostAndPort;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The objects in this pod's own namespace, with the rights of its service account. Calls block. */
final class KubernetesApi {
  private static final Path ACCOUNT = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final ObjectMapper JSON = new ObjectMapper();

  enum Kind {
    SECRET("api/v1", "secrets"),
    POD("api/v1", "pods"),
    CLAIM("api/v1", "persistentvolumeclaims"),
    STATEFUL_SET("apis/apps/v1", "statefulsets");

    private final String group;
    private final String plural;

    Kind(String group, String plural) {
      this.group = group;
      this.plural = plural;
    }
  }

  private final HostAndPort server;
  private final String namespace;
  private final HttpClient http;

  KubernetesApi() throws IOException {
    String host = System.getenv("KUBERNETES_SERVICE_HOST");
    if (host == null) {
      throw new IOException("this command runs only in a pod of the Helm chart");
    }
    this.server =
        HostAndPort.fromParts(host, Integer.parseInt(System.getenv("KUBERNETES_SERVICE_PORT")));
    this.namespace = Files.readString(ACCOUNT.resolve("namespace")).strip();
    SslContextBuilder tls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(ACCOUNT.resolve("ca.crt").toFile());
    this.http = HttpClient.newBuilder().sslContext(((JdkSslContext) tls.build()).context()).build();
  }

  /** A missing node if there is no such object. */
  JsonNode get(Kind kind, String name) throws IOException, InterruptedException {
    return send("GET", kind, "/" + name, null);
  }

  List<JsonNode> list(Kind kind, String labelSelector) throws IOException, InterruptedException {
    String query = "?labelSelector=" + URLEncoder.encode(labelSelector, UTF_8);
    return send("GET", kind, query, null).required("items").valueStream().toList();
  }

  /** Replaces the object, or creates it. */
  void put(Kind kind, JsonNode object) throws IOException, InterruptedException {
    if (send("PUT", kind, "/" + object.at("/metadata/name").asText(), object).isMissingNode()
        && send("POST", kind, "", object).isMissingNode()) {
      throw new IOException("Kubernetes has no namespace " + namespace);
    }
  }

  /** Does nothing if there is no such object. */
  void annotate(Kind kind, String name, String key, String value)
      throws IOException, InterruptedException {
    var patch = JSON.createObjectNode();
    patch.withObject("/metadata/annotations").put(key, value);
    var _ = send("PATCH", kind, "/" + name, patch);
  }

  /** Does nothing if there is no such object. */
  void delete(Kind kind, String name) throws IOException, InterruptedException {
    var _ = send("DELETE", kind, "/" + name, null);
  }

  private JsonNode send(String method, Kind kind, String rest, @Nullable JsonNode body)
      throws IOException, InterruptedException {
    String path = "/%s/namespaces/%s/%s%s".formatted(kind.group, namespace, kind.plural, rest);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + server + path))
            .timeout(TIMEOUT)
            // The kubelet renews the file.
            .header("Authorization", "Bearer " + Files.readString(ACCOUNT.resolve("token")).strip())
            .header(
                "Content-Type",
                method.equals("PATCH") ? "application/merge-patch+json" : "application/json")
            .method(method, BodyPublishers.ofString(body == null ? "" : body.toString()))
            .build();
    HttpResponse<String> response = http.send(request, BodyHandlers.ofString());
    if (response.statusCode() == 404) {
      return MissingNode.getInstance();
    }
    // Helm takes a job's rights away when it gives up on it, so that no two jobs act at once.
    checkState(
        response.statusCode() != 401 && response.statusCode() != 403,
        "Kubernetes forbids %s %s; if Helm has timed out, run it again",
        method,
        path);
    if (response.statusCode() >= 300) {
      throw new IOException(
          "Kubernetes refused %s %s: %s".formatted(method, path, response.body()));
    }
    return JSON.readTree(response.body());
  }
}
