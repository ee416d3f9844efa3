package dev.flotilla.host.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.object.port.ReadSource;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.CopyUpdate;
import dev.flotilla.wire.read.HeadStart;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One database on a host that does not lead it. It belongs to the loop, but for {@link #latest}.
 */
abstract sealed class Copy implements ReadSource, ReadBarrier permits ReadCopy, OutpostCopy {
  /**
   * What a host's copies share.
   *
   * @param crowd so many reads are worth a quick request
   */
  record Node(
      NodeContext context,
      ShardClient shards,
      ReadHost host,
      LongSupplier contentIds,
      IntSupplier allowedPages,
      Counter requests,
      QuickReadIndex quickReadIndex,
      int crowd) {}

  final Node node;
  final Loop loop;
  final Route route;

  /** The latest that its reads have known of. */
  int era;

  private final CopyPages pages;

  // They are null until the first update.
  private @Nullable CopyUsage usage;
  private CopyView.@Nullable Content content;

  private List<String> members = List.of();
  private volatile @Nullable CopyView view;
  private long keptNanos;

  /** The first {@code eagerPages} are fetched before any read has missed them. */
  Copy(Node node, Route route, int eagerPages) {
    this.node = node;
    this.loop = node.context.loop();
    this.route = route;
    this.pages =
        new CopyPages(loop, node.shards, route, node.allowedPages, eagerPages, this::onFetched);
  }

  @Override
  public final @Nullable DatabaseView latest() {
    return view;
  }

  /** The members of its shard. They may be out of date. */
  final List<String> members() {
    return members;
  }

  /** Puts off the copy's end. */
  final void keep() {
    keptNanos = loop.nanoTime();
  }

  final long idleNanos() {
    return loop.nanoTime() - keptNanos;
  }

  final int heldPages() {
    return pages.tree().size();
  }

  final CompletableFuture<?> report() {
    return usage == null ? completedFuture(null) : usage.report();
  }

  /** The update that the pages are those of. */
  final CopyUpdate update() {
    return pages.update();
  }

  /** Notes a read from {@code edge}, unless the leader is sure to be sent it and to count it. */
  void count(String edge) {
    if (view != null) {
      requireNonNull(usage).onArrived(edge);
    }
  }

  final void apply(CopyUpdate update, HiddenPages hidden) {
    apply(update, hidden, List.of());
  }

  private void apply(CopyUpdate update, HiddenPages hidden, List<ByteString> firstPages) {
    CopyUpdate last = pages.update();
    boolean isSameLineage = update.getLineage() == last.getLineage();
    if (content == null || !isSameLineage || update.getSchema() != last.getSchema()) {
      content = new CopyView.Content(node.contentIds.getAsLong(), new SchemaMemo(), hidden);
      node.shards
          .directory()
          .placement(route.getShard())
          .thenAccept(it -> members = it.getMembersList());
    } else if (update.getVersion() != last.getVersion() || !hidden.equals(content.hidden)) {
      // A new id empties SQLite's cache, which may have a page that is now hidden.
      content = new CopyView.Content(node.contentIds.getAsLong(), content.schema, hidden);
    }
    if (usage == null) {
      usage = new CopyUsage(node.shards, update.getDatabase());
    }
    usage.activity.setExcess(update.getExcess());
    pages.apply(update, firstPages);
    publish();
  }

  /** Call it before any other update. */
  final void begin(HeadStart start) {
    keep();
    apply(start.getUpdate(), HiddenPages.NONE, start.getPagesList());
  }

  final void fetchMissedPages() {
    pages.fetchIfWanted();
  }

  /** No read runs here until the next update. */
  final void hide() {
    view = null;
  }

  private void onFetched() {
    if (view != null) {
      publish();
    }
  }

  private void publish() {
    view =
        requireNonNull(content).hidden.areAll()
            ? null
            : new CopyView(pages, content, requireNonNull(usage), members);
  }
}
