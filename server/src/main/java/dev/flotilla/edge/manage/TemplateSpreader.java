package dev.flotilla.edge.manage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.copy.CopyTemplate;
import dev.flotilla.wire.copy.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Spreads the branches of a popular snapshot over shards. A branch is born beside its source, so a
 * template would fill one shard. Once a snapshot has been branched often enough to repay a copy,
 * nearby shards are asked for one in the background, and later branches take turns among them.
 */
final class TemplateSpreader {
  private static final int TRACKED_SNAPSHOTS = 10_000;
  private static final Duration WINDOW = Duration.ofMinutes(1);
  private static final int MIN_BRANCHES = 16;

  /** A larger snapshot must be branched once more for each this many pages. */
  private static final int PAGES_PER_BRANCH = 64;

  private static final int MAX_COPIES = 16;
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(5);

  /** A shard keeps its copy for a minute after it is asked, and this leaves time for the create. */
  private static final Duration USABLE = Duration.ofSeconds(45);

  private static final Duration RENEW = Duration.ofSeconds(20);

  /** A shard that has lost commits gives their versions out again, but at later times. */
  private record Key(String id, long version, long timeMillis, boolean schemaOnly, String group) {}

  private record Copy(Seed seed, long madeAtNanos) {}

  private static final class Template {
    final DatabaseName source;
    final Map<Integer, Copy> copies = new TreeMap<>();
    long windowStartNanos;
    int branches;
    long nextSpreadNanos;
    boolean spreading;
    int turn;

    /** The copy that branches wait for, since they cannot be born beside their source. */
    CompletableFuture<?> required = completedFuture(null);

    Template(DatabaseName source, long nowNanos) {
      this.source = source;
      this.windowStartNanos = nowNanos;
      this.nextSpreadNanos = nowNanos;
    }
  }

  private final NodeContext context;
  private final Reads reads;
  private final Locator locator;
  private final AccountCache accounts;
  private final Cache<Key, Template> templates = Caches.bounded(TRACKED_SNAPSHOTS).build();

  TemplateSpreader(NodeContext context, Reads reads, Locator locator, AccountCache accounts) {
    this.locator = locator;
    this.context = context;
    this.reads = reads;
    this.accounts = accounts;
  }

  /** Counts one more branch of {@code snapshot} into {@code group}, and says where to seed it. */
  Seed choose(DatabaseName source, String group, Snapshot snapshot) {
    long now = context.loop().nanoTime();
    Template template = template(source, group, snapshot);
    if (now - template.windowStartNanos > WINDOW.toNanos()) {
      template.windowStartNanos = now;
      template.branches = 0;
    }
    int worthCopying =
        Math.max(MIN_BRANCHES, snapshot.getRevision().getPageCount() / PAGES_PER_BRANCH);
    if (++template.branches >= worthCopying
        && !template.spreading
        && now - template.nextSpreadNanos >= 0) {
      spread(template, snapshot, accounts.group(source.account(), group));
    }
    return next(template, snapshot);
  }

  /** Gives out no more a seed whose shard the group does not allow. */
  void forget(Seed refused, DatabaseName source, String group, Snapshot snapshot) {
    template(source, group, snapshot).copies.remove(refused.getShard());
  }

  /** A seed in a copy, which is made on {@code shard} if there is none. */
  CompletableFuture<Seed> required(
      DatabaseName source, String group, Snapshot snapshot, int shard) {
    Template template = template(source, group, snapshot);
    dropLapsed(template);
    if (template.copies.isEmpty() && template.required.isDone()) {
      template.required = copy(template, snapshot, shard);
    }
    return template.copies.isEmpty()
        ? template.required.thenApply(_ -> next(template, snapshot))
        : completedFuture(next(template, snapshot));
  }

  private Template template(DatabaseName source, String group, Snapshot snapshot) {
    Key key =
        new Key(
            snapshot.getRoute().getId(),
            snapshot.getRevision().getVersion(),
            snapshot.getRevision().getTimeMillis(),
            snapshot.getSchemaOnly(),
            group);
    return requireNonNull(templates.get(key, _ -> new Template(source, context.loop().nanoTime())));
  }

  private Seed next(Template template, Snapshot snapshot) {
    dropLapsed(template);
    if (template.copies.isEmpty()) {
      if (snapshot.getSchemaOnly()) {
        throw Code.UNAVAILABLE.because("the copy of the source's schema has lapsed");
      }
      return besideSource(snapshot);
    }
    int position = Math.floorMod(template.turn++, template.copies.size());
    return List.copyOf(template.copies.values()).get(position).seed();
  }

  private void dropLapsed(Template template) {
    long now = context.loop().nanoTime();
    template.copies.values().removeIf(copy -> now - copy.madeAtNanos() > USABLE.toNanos());
  }

  private void spread(Template template, Snapshot snapshot, CompletableFuture<Group> group) {
    template.spreading = true;
    group
        .thenCompose(found -> {
          // A group that this edge has not heard of yet may be pinned anywhere. The next branch
          // asks again.
          if (found.getName().isEmpty()) {
            return completedFuture(null);
          }
          return Futures.all(
                  targets(found).stream().map(shard -> copy(template, snapshot, shard)).toList())
              .whenComplete(
                  (_, _) -> template.nextSpreadNanos = context.loop().nanoTime() + RENEW.toNanos());
        })
        .whenComplete((_, _) -> template.spreading = false);
  }

  /** Data shards of the site where the group's databases go. The newest have the most room. */
  private List<Integer> targets(Group group) {
    String site = group.getLocation().isEmpty() ? context.self().site() : group.getLocation();
    return reads.knownShards().reversed().stream()
        .filter(shard -> !Shards.isLedger(shard.getShard()) && shard.getHomeSite().equals(site))
        .filter(shard -> group.getLocation().isEmpty() || isWithinOneRegion(shard))
        .map(Placement::getShard)
        .limit(MAX_COPIES)
        .toList();
  }

  private boolean isWithinOneRegion(Placement shard) {
    Topology topology = context.topology();
    String region = topology.regionOf(shard.getHomeSite());
    return shard.getMembersList().stream()
        .allMatch(member ->
            topology.isInService(member) && topology.node(member).region().equals(region));
  }

  /** A source that moves takes its history along, so the same revision is copied from there. */
  private CompletableFuture<?> copy(Template template, Snapshot snapshot, int shard) {
    return locator
        .call(
            template.source,
            snapshot.getRoute(),
            route ->
                copy(
                    template.source.account(), snapshot.toBuilder().setRoute(route).build(), shard))
        .thenAccept(made -> template.copies.put(shard, new Copy(made, context.loop().nanoTime())));
  }

  private CompletableFuture<Seed> copy(long account, Snapshot snapshot, int shard) {
    CopyTemplate request =
        CopyTemplate.newBuilder().setShard(shard).setAccount(account).setSnapshot(snapshot).build();
    return shard == snapshot.getRoute().getShard() && !snapshot.getSchemaOnly()
        ? completedFuture(besideSource(snapshot))
        : reads.fromShardOnce(shard, CopyCalls.TEMPLATE, request, COPY_TIMEOUT);
  }

  private static Seed besideSource(Snapshot snapshot) {
    return Seed.newBuilder()
        .setShard(snapshot.getRoute().getShard())
        .setLayer(snapshot.getRoute().getSequence())
        .setSourceId(snapshot.getRoute().getId())
        .setRevision(snapshot.getRevision())
        .build();
  }
}
