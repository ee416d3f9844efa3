package dev.flotilla.cli.apps;

import dev.flotilla.client.Http;
import io.modelcontextprotocol.common.McpTransportContext;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/**
 * One call of a tool. It has connections of its own, since closing those is how an edge learns that
 * nobody wants their requests any more.
 */
final class McpCall implements AutoCloseable {
  private static final String KEY = McpCall.class.getName();

  private @Nullable Http http;
  private boolean isClosed;

  static McpCall of(McpTransportContext context) {
    return (McpCall) context.get(KEY);
  }

  McpTransportContext context() {
    return McpTransportContext.create(Map.of(KEY, this));
  }

  synchronized Http http() {
    if (isClosed) {
      throw new CancellationException("the call was cancelled");
    }
    if (http == null) {
      http = new Http();
    }
    return http;
  }

  /** Once it has returned, the connections are closed, and the call can send nothing more. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (http != null) {
      http.close();
    }
  }
}
