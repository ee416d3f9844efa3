package dev.flotilla.edge.api;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.Response;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure.Code;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** The console's own files and the API's description. They hold no data, so they need no token. */
final class ConsoleFiles {
  private static final Pattern FILE = Pattern.compile("[a-z-]+\\.(html|css|js|svg)");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");

  /** Nothing inline and nothing from elsewhere; and no string can become markup, even by a bug. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final NodeContext context;
  private final Map<String, CompletableFuture<byte[]>> loaded = new HashMap<>();

  ConsoleFiles(NodeContext context) {
    this.context = context;
  }

  void addTo(Routes routes) {
    routes.forAnyone("/openapi.yaml", _ -> serve("/openapi.yaml"));
    routes.forAnyone("/console", _ -> serve("/console/index.html"));
    routes.forAnyone(
        "/console/{file}",
        call -> {
          if (!FILE.matcher(call.get("file")).matches()) {
            throw noSuchFile();
          }
          return serve("/console/" + call.get("file"));
        });
  }

  private CompletableFuture<Response> serve(String resource) {
    return loaded
        .computeIfAbsent(resource, this::load)
        .thenApply(bytes ->
            Response.ok(TYPES.getOrDefault(Files.getFileExtension(resource), ""), bytes)
                .with(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)
                .with(HttpHeaderNames.CACHE_CONTROL, "no-cache")
                .with("X-Content-Type-Options", "nosniff")
                .with("Referrer-Policy", "no-referrer"));
  }

  private CompletableFuture<byte[]> load(String resource) {
    URL url = ConsoleFiles.class.getResource(resource);
    if (url == null) {
      throw noSuchFile();
    }
    return context.offload(() -> {
      try {
        return Resources.toByteArray(url);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  private static RuntimeException noSuchFile() {
    return Code.NOT_FOUND.because("the console has no such file");
  }
}
