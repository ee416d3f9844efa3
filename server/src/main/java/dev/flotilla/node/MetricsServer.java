package dev.flotilla.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.sun.management.ThreadMXBean;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.flotilla.wire.status.NodeStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Serves {@code /metrics} for Prometheus, {@code /health}, {@code /ready} and {@code /started}. It
 * has threads of its own, so a scrape never delays the loop.
 */
final class MetricsServer {
  private static final int LOOP_PATIENCE_SECONDS = 5;

  private MetricsServer() {}

  static void start(PrometheusMeterRegistry metrics, NodeMonitor monitor, InetSocketAddress address)
      throws IOException {
    new JvmMemoryMetrics().bindTo(metrics);
    new JvmGcMetrics().bindTo(metrics);
    FunctionCounter.builder(
            "flotilla.heap.allocated.bytes",
            ManagementFactory.getPlatformMXBean(ThreadMXBean.class),
            ThreadMXBean::getTotalThreadAllocatedBytes)
        .register(metrics);
    new JvmThreadMetrics().bindTo(metrics);
    new FileDescriptorMetrics().bindTo(metrics);
    new ProcessorMetrics().bindTo(metrics);
    new UptimeMetrics().bindTo(metrics);

    Stopwatch uptime = Stopwatch.createStarted();
    HttpServer server = HttpServer.create(address, /* backlog= */ 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/metrics", exchange -> answer(exchange, 200, metrics.scrape()));
    server.createContext("/health", exchange -> judge(exchange, monitor, _ -> List.of()));
    server.createContext("/ready", exchange -> judge(exchange, monitor, NodeMonitor::unreadiness));
    server.createContext(
        "/started",
        exchange ->
            judge(
                exchange,
                monitor,
                status -> NodeMonitor.unfinishedStart(status, uptime.elapsed())));
    server.start();
  }

  /** Answers "ok", or 503 with a line for each fault. */
  private static void judge(
      HttpExchange exchange, NodeMonitor monitor, Function<NodeStatus, List<String>> findFaults)
      throws IOException {
    List<String> faults =
        monitor
            .ask()
            .thenApply(findFaults)
            .completeOnTimeout(
                List.of("the node's loop stands still"), LOOP_PATIENCE_SECONDS, TimeUnit.SECONDS)
            .join();
    if (faults.isEmpty()) {
      answer(exchange, 200, "ok\n");
    } else {
      answer(exchange, 503, String.join("\n", faults) + "\n");
    }
  }

  private static void answer(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
