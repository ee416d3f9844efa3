package dev.flotilla.host.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.object.DatabaseView;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.News;
import dev.flotilla.wire.read.Question;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One hot database on a host that does not lead it. It trusts nothing that it holds: reads wait for
 * the answer to a question that left after they came. One question is under way at a time, and the
 * next serves all the reads that have come meanwhile. It belongs to the loop.
 *
 * <p>While it is new, and after any failure, it turns reads away at once and asks on its own.
 */
final class ReadCopy implements ReadSource {
  /** What a host's copies share. */
  record Node(
      NodeContext context,
      ShardClient shards,
      ReadHost host,
      LongSupplier contentIds,
      IntSupplier allowedPages,
      Counter questions) {}

  /** Reads are better off looking for a new leader by themselves. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private final Node node;
  private final Loop loop;
  private final Route route;
  private final CopyPages pages;

  // They are null until the first news.
  private @Nullable CopyUsage usage;
  private CopyView.@Nullable Content content;

  private List<String> members = List.of();
  private volatile @Nullable CopyView view;

  /** They wait for the next question. */
  private List<Consumer<ReadSource>> waiting = new ArrayList<>();

  /** They wait for the one that is under way. Null if none is. */
  private @Nullable List<Consumer<ReadSource>> asked;

  private int era;
  private long askedNanos;

  /** How long after the last question the next may leave. */
  private long pauseNanos;

  private boolean isPausing;
  private long usedNanos;

  ReadCopy(Node node, Route route) {
    this.node = node;
    this.loop = node.context.loop();
    this.route = route;
    this.pages = new CopyPages(loop, node.shards, route, node.allowedPages, this::onFetched);
    this.askedNanos = loop.nanoTime();
  }

  @Override
  public @Nullable DatabaseView latest() {
    return view;
  }

  /** {@code next} may be called at once. */
  void confirm(List<QueryCall> reads, int knownEra, Consumer<ReadSource> next) {
    usedNanos = loop.nanoTime();
    era = Math.max(era, knownEra);
    if (view == null || usage == null) {
      next.accept(NONE);
    } else {
      for (QueryCall read : reads) {
        usage.onArrived(read.edgeNode);
      }
      waiting.add(next);
    }
    askWhenDue();
  }

  long idleNanos() {
    return loop.nanoTime() - usedNanos;
  }

  int heldPages() {
    return pages.tree().size();
  }

  CompletableFuture<?> report() {
    return usage == null ? completedFuture(null) : usage.report();
  }

  private void askWhenDue() {
    if (asked != null || isPausing) {
      return;
    }
    long leftNanos = askedNanos + pauseNanos - loop.nanoTime();
    if (leftNanos <= 0) {
      ask();
    } else {
      isPausing = true;
      loop.schedule(Duration.ofNanos(leftNanos), this::ask);
    }
  }

  private void ask() {
    isPausing = false;
    askedNanos = loop.nanoTime();
    asked = waiting;
    waiting = new ArrayList<>();
    int shard = route.getShard();
    Question question =
        Question.newBuilder()
            .setRoute(route)
            .setEra(era)
            .setTestimony(node.host.testify(shard, node.shards.lastLeader(shard)))
            .setLineage(pages.news().getLineage())
            .setVersion(pages.news().getVersion())
            .build();
    node.questions.increment();
    Futures.on(
        loop,
        node.shards.call(shard, ReadCalls.ASK, question, TIMEOUT),
        this::onNews,
        _ -> onFailure());
  }

  private void onNews(News news) {
    News last = pages.news();
    boolean isSameLineage = news.getLineage() == last.getLineage();
    if (content == null || !isSameLineage || news.getSchema() != last.getSchema()) {
      content = new CopyView.Content(node.contentIds.getAsLong(), new SchemaMemo());
      node.shards
          .directory()
          .placement(route.getShard())
          .thenAccept(it -> members = it.getMembersList());
    } else if (news.getVersion() != last.getVersion()) {
      content = new CopyView.Content(node.contentIds.getAsLong(), content.schema);
    }
    if (usage == null) {
      usage = new CopyUsage(node.shards, news.getDatabase());
    }
    usage.activity.setExcess(news.getExcess());
    pages.update(news);
    publish();
    List<Consumer<ReadSource>> confirmed = requireNonNull(asked);
    asked = null;
    pauseNanos = MICROSECONDS.toNanos(news.getPauseMicros());
    if (!waiting.isEmpty()) {
      askWhenDue();
    }
    confirmed.forEach(next -> next.accept(this));
  }

  private void onFetched() {
    if (view != null) {
      publish();
    }
  }

  private void publish() {
    view = new CopyView(pages, requireNonNull(content), requireNonNull(usage), members);
  }

  private void onFailure() {
    List<Consumer<ReadSource>> failed = requireNonNull(asked);
    failed.addAll(waiting);
    asked = null;
    waiting = new ArrayList<>();
    view = null;
    pauseNanos = RETRY_NANOS;
    failed.forEach(next -> next.accept(NONE));
  }
}
