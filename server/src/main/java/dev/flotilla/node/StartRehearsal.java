package dev.flotilla.node;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.node.cpu.Niceness;
import dev.flotilla.node.rehearsal.Curtain;
import dev.flotilla.node.rehearsal.RehearsalCalls;
import dev.flotilla.node.rehearsal.RehearsalLoad;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Runs a {@link PrivateFleet} under a {@link RehearsalLoad}, beside a real node that leads nothing
 * yet, so that real queries find their code compiled. Nothing that goes wrong in it stops that
 * node. See journal/rehearsal.md.
 */
final class StartRehearsal implements Curtain.Rehearser {
  private static final Logger LOG = LoggerFactory.getLogger(StartRehearsal.class);

  /** So little that pages and connections are evicted too. */
  private static final long OBJECT_MEMORY_BYTES = 12 << 20;

  /**
   * What it needs beyond the heap and the direct memory, which the JVM bounds for both. It comes
   * out of the part for statements, of which a host that leads nothing runs few.
   */
  static final long MEMORY_BYTES = 256L << 20;

  /** No account has this id. */
  private static final Tenant NOBODY = Tenant.of(0);

  /** The real node's loop and the first compiler go first. */
  private static final int WEIGHT_DIVISOR = 3;

  private final FleetFile real;
  private final Supplier<String> sqliteLibrary;
  private final Path folder;
  private final FairPool memory;
  private final int queries;

  /** {@code folder} must not exist, and is deleted afterward. */
  StartRehearsal(
      FleetFile real, Supplier<String> sqliteLibrary, Path folder, FairPool memory, int queries) {
    this.real = real;
    this.sqliteLibrary = sqliteLibrary;
    this.folder = folder;
    this.memory = memory;
    this.queries = queries;
  }

  @Override
  public CompletableFuture<Void> start(CompletableFuture<Void> end) {
    if (!memory.draw(NOBODY, MEMORY_BYTES)) {
      LOG.warn("No memory is free for a rehearsal, so this node's first queries may be slow");
      return failedFuture(new IOException("no memory is free"));
    }
    // This starts the JVM's one thread for time-outs, which must not be born into the rehearsal.
    var _ = new CompletableFuture<>().orTimeout(0, NANOSECONDS);
    // Each thread that the private fleet starts is born into this group.
    ThreadGroup cast =
        new ThreadGroup("rehearsal") {
          @Override
          public void uncaughtException(Thread thread, Throwable thrown) {
            end.completeExceptionally(thrown);
          }
        };
    long startNanos = System.nanoTime();
    CompletableFuture<Void> gone = new CompletableFuture<>();
    Runnable perform =
        () -> {
          try {
            silently(cast, end);
            end.join();
            LOG.info(
                "The rehearsal took {} ms", NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            gone.complete(null);
          } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.warn("The rehearsal failed, so this node's first queries may be slow", e);
          } finally {
            gone.completeExceptionally(new IOException("the rehearsal failed"));
          }
        };
    Niceness.sharing(
            WEIGHT_DIVISOR, Thread.ofPlatform().group(cast).name("rehearsal").daemon().factory())
        .newThread(perform)
        .start();
    return gone.whenComplete((_, _) -> memory.giveBack(NOBODY, MEMORY_BYTES));
  }

  private void silently(ThreadGroup cast, CompletableFuture<Void> end)
      throws IOException, InterruptedException {
    LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();
    TurboFilter silence = new Silence(cast);
    logging.addTurboFilter(silence);
    PrivateFiles.createFolder(folder);
    try {
      rehearse(end);
    } finally {
      logging.getTurboFilterList().remove(silence);
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void rehearse(CompletableFuture<Void> end) throws IOException, InterruptedException {
    FleetFile plan =
        PrivateFleet.plan()
            .with("node_tls", real.nodesUseTls())
            .with("edge_tls", real.nodes().stream().anyMatch(real::servesHttps))
            .with("sqlite_library", sqliteLibrary.get())
            .with("object_memory_bytes", OBJECT_MEMORY_BYTES);
    try (PrivateFleet fleet = new PrivateFleet()) {
      fleet.start(plan, folder, end::completeExceptionally);
      List<URI> edges = plan.nodes().stream().map(plan::edgeUrl).toList();
      Certificate authority = Credential.readChain(new Certificates(folder).authority()).getFirst();
      RehearsalLoad load =
          new RehearsalLoad(new RehearsalCalls(edges, plan.adminToken(), authority, end));
      load.run(queries / 3 * 2);
      if (!end.isDone()) {
        fleet.changeLeaders();
        load.run(queries / 3);
      }
      // What fails while the fleet is taken down does not count.
      end.complete(null);
    }
  }

  /** The private nodes' lines would be taken for the real one's. */
  private static final class Silence extends TurboFilter {
    private final ThreadGroup cast;

    Silence(ThreadGroup cast) {
      this.cast = cast;
    }

    @Override
    public FilterReply decide(
        @Nullable Marker marker,
        ch.qos.logback.classic.Logger logger,
        Level level,
        @Nullable String text,
        Object @Nullable [] values,
        @Nullable Throwable thrown) {
      return cast.parentOf(Thread.currentThread().getThreadGroup())
          ? FilterReply.DENY
          : FilterReply.NEUTRAL;
    }
  }
}
