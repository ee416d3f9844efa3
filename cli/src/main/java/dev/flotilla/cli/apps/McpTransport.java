package dev.flotilla.cli.apps;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.modelcontextprotocol.common.McpTransportContext;
import io.modelcontextprotocol.server.McpStatelessServerHandler;
import io.modelcontextprotocol.spec.McpError;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.ErrorCodes;
import io.modelcontextprotocol.spec.McpStatelessServerTransport;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;

/**
 * The protocol on a pair of streams. The SDK's own transport cannot cancel a call, and stops
 * reading after a bad line or two answers at once (journal/agent-tools.md).
 */
final class McpTransport implements McpStatelessServerTransport {
  private static final int CALLS_AT_ONCE = 32;
  private static final JsonNode NO_ANSWER = MissingNode.getInstance();

  private record Running(McpCall call, CompletableFuture<JsonNode> answer) {
    void stop(JsonNode lastWord) {
      answer.complete(lastWord);
      call.close();
    }
  }

  private final ObjectMapper json;
  private final PrintStream output;
  private final Map<JsonNode, Running> running = new ConcurrentHashMap<>();
  private final Executor threads =
      Executors.newFixedThreadPool(
          CALLS_AT_ONCE, new ThreadFactoryBuilder().setDaemon(true).build());
  private @Nullable McpStatelessServerHandler handler;

  McpTransport(ObjectMapper json, PrintStream output) {
    this.json = json;
    this.output = output;
  }

  @Override
  public void setMcpHandler(McpStatelessServerHandler handler) {
    this.handler = handler;
  }

  @Override
  public Mono<Void> closeGracefully() {
    return Mono.empty();
  }

  /** Returns at the input's end. The client has then gone, so its calls are given up. */
  void serve(InputStream input) throws IOException {
    for (McpLines lines = new McpLines(json, input); !lines.hasEnded(); ) {
      try {
        JsonNode line = lines.next();
        if (!line.isMissingNode()) {
          (line.isArray() && !line.isEmpty() ? answerBatch(line) : answer(line))
              .thenAccept(this::send);
        }
      } catch (McpLines.BadLine bad) {
        send(error(bad.id, bad.code, String.valueOf(bad.getMessage())));
      }
    }
    String reason = "the input ended before the call did, and its outcome is not known";
    running.forEach((id, it) -> it.stop(error(id, ErrorCodes.INTERNAL_ERROR, reason)));
  }

  private CompletableFuture<JsonNode> answerBatch(JsonNode batch) {
    List<CompletableFuture<JsonNode>> answers = batch.valueStream().map(this::answer).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenApply(_ -> {
          List<JsonNode> given =
              answers.stream().map(CompletableFuture::join).filter(JsonNode::isObject).toList();
          return given.isEmpty() ? NO_ANSWER : json.createArrayNode().addAll(given);
        });
  }

  private CompletableFuture<JsonNode> answer(JsonNode message) {
    JsonNode id = message.path("id");
    String method = message.path("method").textValue();
    if (method == null || !(id.isMissingNode() || id.isTextual() || id.isIntegralNumber())) {
      return completedFuture(error(id, ErrorCodes.INVALID_REQUEST, "this is no JSON-RPC request"));
    }
    if (id.isMissingNode()) {
      Running cancelled = running.get(message.at("/params/requestId"));
      if (method.equals("notifications/cancelled") && cancelled != null) {
        cancelled.stop(NO_ANSWER); // The next line is read only once its connections are closed.
      }
      return completedFuture(NO_ANSWER);
    }
    return method.equals(McpSchema.METHOD_TOOLS_CALL)
        ? startCall(id, message)
        : completedFuture(handle(McpTransportContext.EMPTY, message));
  }

  private CompletableFuture<JsonNode> startCall(JsonNode id, JsonNode request) {
    Running started = new Running(new McpCall(), new CompletableFuture<>());
    if (running.putIfAbsent(id, started) != null) {
      return completedFuture(
          error(id, ErrorCodes.INVALID_REQUEST, "a call with this id is running"));
    }
    threads.execute(() -> started.stop(handle(started.call.context(), request)));
    return started.answer.whenComplete((_, _) -> running.remove(id));
  }

  private JsonNode handle(McpTransportContext context, JsonNode request) {
    try {
      var parsed = json.convertValue(request, McpSchema.JSONRPCRequest.class);
      return json.valueToTree(requireNonNull(handler).handleRequest(context, parsed).block());
    } catch (McpError e) {
      return error(request.path("id"), e.getJsonRpcError().code(), e.getJsonRpcError().message());
    } catch (RuntimeException e) {
      return error(request.path("id"), ErrorCodes.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private JsonNode error(JsonNode id, int code, String message) {
    ObjectNode answer = json.createObjectNode().put("jsonrpc", McpSchema.JSONRPC_VERSION);
    answer.set("id", id.isValueNode() ? id : NullNode.getInstance());
    answer.putObject("error").put("code", code).put("message", message);
    return answer;
  }

  /** One {@code println} is one piece, whichever threads call it. */
  private void send(JsonNode message) {
    if (!message.isMissingNode()) {
      output.println(message);
      output.flush();
    }
  }
}
