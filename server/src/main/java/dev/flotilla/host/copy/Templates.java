package dev.flotilla.host.copy;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Places;
import dev.flotilla.limits.Tenant;
import dev.flotilla.pages.FileCommit;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Window;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.copy.Pages;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.pages.Volume;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A leader's copies of other shards' snapshots, which let a template's branches be born here, and
 * of any snapshot's schema alone.
 *
 * <p>A copy is a layer with no name, no account and a negative number, which no create can have. It
 * is dropped like a deleted database once no one asks for it, so its branches keep its pages. A new
 * leader does not know what its copies are of, and lets them lapse.
 */
public final class Templates implements LeaderFeature {
  /** One source may have half of them. */
  private static final int PLACES = 512;

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  /** Twice the time that a seed is promised for. */
  private static final Duration LAPSE = Duration.ofMinutes(2);

  private static final Duration SCHEMA_TIME = Duration.ofSeconds(20);

  private interface Content {
    CompletableFuture<ByteString> read(int first, int count);
  }

  private record Copy(Tenant source, long layer, CompletableFuture<Seed> seed) {}

  private final NodeContext context;
  private final ShardClient shards;
  private final ShardLeader leader;
  private final Window.Budget windows;
  private final Map<Snapshot, Copy> copies = new HashMap<>();
  private final Places places =
      new Places(
          PLACES,
          FairShare.HALF,
          "the source has its share of this shard's copies of other shards' databases");

  /** By layer, on the monotonic clock. A copy that is still being made is absent. */
  private final Map<Long, Long> lastUsed = new LinkedHashMap<>();

  public Templates(NodeContext context, ShardClient shards, ShardLeader leader) {
    this.context = context;
    this.shards = shards;
    this.leader = leader;
    this.windows = new Window.Budget(context.loop(), /* leastParts= */ 1);
    for (ObjectRecord record : leader.state().records.stored.templates()) {
      touch(sequenceOf(record));
    }
  }

  public static void serve(Network network, LocalLeaders<Templates> templates, RestoreSql sql) {
    network.serve(
        CopyCalls.TEMPLATE,
        (_, copy) ->
            templates.of(copy.getShard()).copyOf(copy.getAccount(), copy.getSnapshot(), sql));
  }

  private CompletableFuture<Seed> copyOf(long account, Snapshot snapshot, RestoreSql sql) {
    Copy copy = copies.get(snapshot);
    if (copy == null) {
      if (leader.restrictions().isShortOfDisk()) {
        throw Code.OVERLOADED.because("the shard is short of disk");
      }
      leader.restrictions().checkWrite(account, /* grows= */ true);
      context.memoryGuard().admit(Tenant.of(account));
      Tenant source = new Tenant(account, snapshot.getRoute().getId());
      places.take(source);
      copy = start(source, snapshot, sql);
    }
    long layer = copy.layer();
    return copy.seed().whenComplete((_, _) -> touch(layer));
  }

  @Override
  public void tick() {
    long now = context.loop().nanoTime();
    for (long layer :
        lastUsed.keySet().stream()
            .filter(it -> now - lastUsed.getOrDefault(it, now) > LAPSE.toNanos())
            .toList()) {
      lastUsed.remove(layer);
      forget(layer);
      leader.propose(DataCommand.newBuilder().setDropTemplate(layer));
    }
  }

  private Copy start(Tenant source, Snapshot snapshot, RestoreSql sql) {
    long layer = context.random().nextLong(Long.MIN_VALUE + 1, -1);
    CompletableFuture<Seed> seed =
        leader
            .propose(
                DataCommand.newBuilder().setAddTemplate(layer).addAllJobs(snapshot.getJobsList()))
            .thenCompose(_ ->
                snapshot.getSchemaOnly()
                    ? sql.run(
                        Tenant.of(source.account()),
                        (library, memory) -> schemaOf(snapshot, library, memory),
                        file -> fill(layer, file))
                    : fill(
                        layer,
                        snapshot.getRevision().getPageCount(),
                        (first, count) -> read(snapshot, first, count)))
            .thenApply(_ ->
                Seed.newBuilder()
                    .setShard(leader.shard())
                    .setLayer(layer)
                    .setRevision(
                        volumeOf(layer).getHead().toBuilder()
                            .setTimeMillis(snapshot.getRevision().getTimeMillis()))
                    .build());
    Copy copy = new Copy(source, layer, seed);
    copies.put(snapshot, copy);
    seed.whenComplete((_, thrown) -> {
      if (thrown != null) {
        forget(layer);
      }
    });
    return copy;
  }

  private void forget(long layer) {
    for (Iterator<Copy> all = copies.values().iterator(); all.hasNext(); ) {
      Copy copy = all.next();
      if (copy.layer() == layer) {
        all.remove();
        places.giveBack(copy.source());
      }
    }
  }

  /** For a worker, which it blocks. */
  private ByteString schemaOf(Snapshot snapshot, Sqlite library, ScratchMemory memory) {
    RemoteFile source =
        new RemoteFile(
            snapshot.getRevision().getPageCount(),
            (first, count) ->
                completedFuture(null)
                    .thenComposeAsync(_ -> read(snapshot, first, count), context.loop())
                    .join()
                    .toByteArray());
    long endNanos = context.loop().nanoTime() + SCHEMA_TIME.toNanos();
    return SchemaCopy.of(library, source, () -> context.loop().nanoTime() - endNanos > 0, memory);
  }

  private CompletableFuture<Void> fill(long layer, ByteString file) {
    return fill(
        layer,
        file.size() / Page.BYTES,
        (first, count) ->
            completedFuture(
                file.substring((first - 1) * Page.BYTES, (first - 1 + count) * Page.BYTES)));
  }

  private CompletableFuture<Void> fill(long layer, int pageCount, Content content) {
    Volume empty = volumeOf(layer);
    var target = leader.state().volumes.reader(layer, empty);
    FileWriter file =
        new FileWriter(context, leader, new FileCommit(target, empty.getHead(), pageCount));
    return windows.open().whileTrue(() -> file.pagesLeft() > 0, () -> appendPart(content, file));
  }

  private CompletableFuture<?> appendPart(Content content, FileWriter file) {
    if (leader.restrictions().isOutOfDisk()) {
      return failedFuture(Code.OVERLOADED.because("the shard is short of disk"));
    }
    int count = Math.min(file.pagesLeft(), CopyCalls.MAX_PAGES);
    return file.append(count, content.read(file.nextPage(), count));
  }

  private CompletableFuture<ByteString> read(Snapshot snapshot, int first, int count) {
    ReadPages read =
        ReadPages.newBuilder().setSnapshot(snapshot).setFirst(first).setCount(count).build();
    return shards
        .call(snapshot.getRoute().getShard(), CopyCalls.READ, read, READ_TIMEOUT)
        .thenApply(Pages::getBytes);
  }

  private Volume volumeOf(long layer) {
    return leader.state().records.get(layer).orElseThrow().getVolume();
  }

  private void touch(long layer) {
    lastUsed.put(layer, context.loop().nanoTime());
  }
}
