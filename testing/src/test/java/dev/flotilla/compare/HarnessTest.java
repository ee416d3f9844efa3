package dev.flotilla.compare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import dev.flotilla.compare.Meter.Measured;
import dev.flotilla.compare.Meter.Sent;
import dev.flotilla.compare.Target.Database;
import dev.flotilla.compare.Target.Item;
import dev.flotilla.compare.Tenant.Query;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The ways in which the comparison could flatter a system. */
final class HarnessTest {
  private static final Tenant TENANT = new Tenant(0, false);

  @Test
  void aLostWriteIsAWrongAnswer() {
    Workload workload = new Workload(answering(id -> new Item(0, TENANT.label(id))), 1);
    workload.create(TENANT).join();

    assertThatThrownBy(workload.query(0, true)::join).hasMessageContaining("a wrong answer");
  }

  @Test
  void anotherTenantsRowIsAWrongAnswer() {
    Tenant other = new Tenant(0, true);
    Workload workload = new Workload(answering(id -> new Item(0, other.label(id))), 1);

    assertThatThrownBy(workload.create(TENANT)::join).hasMessageContaining("a wrong answer");
  }

  @Test
  void aLargeDatabaseIsCheckedToItsLastRow() {
    assertThatCode(() -> checkLarge(/* strayRow= */ -1)).doesNotThrowAnyException();
    assertThatThrownBy(() -> checkLarge(Tenant.LARGE_ROWS - 1))
        .hasMessage("large0, rows 840000 to 849999: a wrong answer");
  }

  @Test
  void anOpenLoopKeepsToItsConnectionsAndCountsTheWaitForThem() throws IOException {
    Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          connections.add(exchange.getRemoteAddress());
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write("{}".getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try (Clients clients =
        new Clients(/* threads= */ 1, /* connections= */ 2, /* requestsPerSocket= */ 1)) {
      JsonPort port = new JsonPort(clients, server.getAddress().getPort());

      // About 100 requests are due in 0.1 s, and the server needs at least a second for them.
      Measured measured =
          OpenLoop.run(
              new Meter(List.of()),
              clients,
              1000,
              Duration.ofMillis(100),
              () -> new Sent(false, port.post("/", "none", "")));

      assertThat(connections).hasSize(2);
      assertThat(measured.reads().p99Millis()).isGreaterThan(300);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void theCpuOfAChildThatHasEndedIsCounted() throws IOException {
    String script = "(ulimit -t 1; while :; do :; done) 2>/dev/null; echo; read";
    Process parent = new ProcessBuilder("bash", "-c", script).start();
    try {
      assertThat(parent.getInputStream().read()).isEqualTo('\n');

      assertThat(Cpu.micros(List.of(parent.toHandle()))).isGreaterThan(500_000);
    } finally {
      parent.destroy();
    }
  }

  /** Nothing is written, so the stray row's count of 1 is wrong. */
  private static void checkLarge(int strayRow) {
    Tenant large = new Tenant(0, false, Tenant.LARGE_ROWS);
    IntFunction<Item> survey =
        first ->
            new Item(
                Tenant.SURVEYED_ROWS,
                IntStream.range(first, first + Tenant.SURVEYED_ROWS)
                    .mapToObj(id -> id == strayRow ? "1" : "0")
                    .collect(joining(",")));
    Database database =
        (query, id) ->
            completedFuture(
                query == Query.SURVEY ? survey.apply(id) : new Item(0, large.label(id)));
    Workload workload = new Workload(serving(database), 1);
    workload.create(large).join();
    workload.checkEveryRow(0);
  }

  private static Target answering(IntFunction<Item> row) {
    return serving((_, id) -> completedFuture(row.apply(id)));
  }

  private static Target serving(Database database) {
    return new Target() {
      @Override
      public CompletableFuture<Database> create(Tenant tenant) {
        return completedFuture(database);
      }

      @Override
      public List<ProcessHandle> processes() {
        return List.of();
      }

      @Override
      public void close() {}
    };
  }
}
