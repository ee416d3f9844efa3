package dev.flotilla.backup.restore;

import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.CatalogHistory;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.catalog.Generations;
import dev.flotilla.catalog.Sweep;
import dev.flotilla.catalog.Tallies;
import dev.flotilla.catalog.TokenLists;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.ApiTokens;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.LastEntries;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.Opening;
import dev.flotilla.wire.catalog.Refusal;
import dev.flotilla.wire.feed.Horizon;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Fills a new fleet's central store from the backup of another's catalog. The fleet's nodes then
 * copy it from there, as they do whenever every other copy is lost.
 */
public final class CatalogRestore {
  /**
   * Sequence numbers that are passed over. They are the ids of accounts, so a token of one that was
   * made in the lost seconds must not open a later account of the same number.
   */
  private static final long SKIPPED = Generations.SKIPPED_SEQUENCES;

  /** With no request key, it answers no call either. */
  private static final Refusal CHANGES_NOTHING = Refusal.getDefaultInstance();

  private final CatalogHistory history;
  private final Chain chain;
  private final Horizon horizon;
  private final Set<Long> obsolete = new HashSet<>();
  private final Map<String, NodeRecord> nodes = new TreeMap<>();
  private final List<UnfinishedMoves.Undo> undos;
  private final CatalogCut cut;

  /** Each shard's last entry. By it a shard that is behind knows that it has missed a delete. */
  private final SortedMap<Integer, Long> lastInShard = new TreeMap<>();

  private Entry last = Entry.getDefaultInstance();
  private long written;

  /** Reads the catalog's backup, and what the shards' have of its last moves. */
  public CatalogRestore(Backup backup) {
    this.history = new CatalogHistory(backup.catalog());
    Chain latest = backup.catalog().latest();
    long end = latest.end().index();
    Chain chosen = latest;
    UnfinishedMoves moves = new UnfinishedMoves(backup, end, history.entries(latest));
    for (Point snapshot : backup.catalog().snapshots().reversed()) {
      if (moves.lacksEntries() && chosen.snapshot().isAfter(snapshot.position())) {
        Chain earlier = backup.catalog().chainFrom(snapshot);
        if (!earlier.end().position().equals(latest.end().position())
            || !backup.catalog().isWhole(snapshot)) {
          break;
        }
        chosen = earlier;
        moves = new UnfinishedMoves(backup, end, history.entries(earlier));
      }
    }
    this.chain = chosen;
    this.undos = moves.undos();
    this.cut = new CatalogCut(end, undoneMoves());
    this.horizon = backup.catalog().manifest(chain.snapshot()).getHorizon();
    history.entries(chain).forEachOrdered(this::note);
  }

  /** The last entry that the backup has. */
  public long sequence() {
    return chain.end().index();
  }

  /** The shards must pass over these too. */
  public List<UndoneMove> undoneMoves() {
    return undos.stream().map(UnfinishedMoves.Undo::move).toList();
  }

  /** It has all that was acknowledged before this time. */
  public Instant asOf() {
    return chain.completeAsOf();
  }

  /** The nodes that the catalog counts on, which the new fleet must have too. */
  public List<Topology.Node> nodes() {
    return nodes.values().stream()
        .filter(node ->
            node.getState() == NodeRecord.State.ACTIVE
                || node.getState() == NodeRecord.State.DRAINING)
        .map(Topology.Node::of)
        .toList();
  }

  /**
   * A log can have a gap only where it has been trimmed, so all of the backup is trimmed here. A
   * store that belongs to the new fleet already holds an attempt that failed, and is cleared. Nodes
   * of {@code newFleet} that the backup does not know, or has forgotten, are added.
   */
  public void writeTo(CatalogStore store, Collection<NodeRecord> newFleet) {
    CatalogStore.Head head = store.head().join();
    if (!head.bound() && head.last().getSequence() != 0) {
      throw Code.CONFLICT.because("the new fleet's central store is not empty");
    }
    long epoch = last.getEpoch();
    long trimmed = sequence() + SKIPPED;
    long writer = Math.max(epoch, head.epoch());
    if (!head.bound() || writer > head.epoch()) {
      store.claim(writer).join();
    }
    store.clear(writer, horizon.toBuilder().setTrimmed(trimmed).build()).join();
    List<Entry.Builder> added = new ArrayList<>();
    added.add(Entry.newBuilder().setOpening(Opening.getDefaultInstance()));
    SortedMap<Integer, Long> lasts = new TreeMap<>(lastInShard);
    for (UnfinishedMoves.Undo undo : undos) {
      int shard = undo.move().source();
      added.add(
          Entry.newBuilder()
              .setShard(shard)
              .setPreviousInShard(lasts.getOrDefault(shard, 0L))
              .addAllReplaces(undo.start().getReplacesList())
              .setRetained(undo.start().getRetained())
              .setDatabaseChanged(undo.database()));
      lasts.put(shard, trimmed + added.size());
    }
    // No entry has that number, so such a shard needs a later one to count as up to date.
    lasts.replaceAll((shard, previous) -> {
      if (previous != trimmed) {
        return previous;
      }
      added.add(
          Entry.newBuilder()
              .setShard(shard)
              .setPreviousInShard(previous)
              .setRefusal(CHANGES_NOTHING));
      return trimmed + added.size();
    });
    Tallies.inBlocks(lasts).forEach(block -> added.add(Entry.newBuilder().setLastEntries(block)));
    for (NodeRecord node : newFleet) {
      NodeRecord known = nodes.get(node.getName());
      if (known == null || known.getState() == NodeRecord.State.REMOVED) {
        Entry.Builder entry =
            Entry.newBuilder().setNode(node.toBuilder().setSequence(trimmed + 1 + added.size()));
        added.add(known == null ? entry : entry.addReplaces(known.getSequence()));
      }
    }
    for (int i = 0; i < added.size(); i++) {
      added
          .get(i)
          .setSequence(trimmed + 1 + i)
          .setEpoch(epoch)
          .setClockMillis(last.getClockMillis());
    }
    Stream.of(
            history.entries(chain).map(CatalogRestore::skipSerials).map(CatalogRestore::keepLevel),
            added.stream().map(Entry.Builder::build))
        .flatMap(entries -> entries)
        .filter(entry -> !obsolete.contains(entry.getSequence()))
        .gather(Gatherers.windowFixed(CatalogStore.MAX_ROWS))
        .forEachOrdered(entries -> {
          store.append(writer, written, entries).join();
          written = entries.getLast().getSequence();
        });
  }

  /** A restored fleet stays at its backup's level, even if the lost one was still new. */
  private static Entry keepLevel(Entry entry) {
    return entry.hasLevel() ? entry.toBuilder().clearFoundingLevel().build() : entry;
  }

  private static Entry skipSerials(Entry entry) {
    if (!entry.hasAccount()) {
      return entry;
    }
    ApiTokens tokens = TokenLists.restored(entry.getAccount().getApiTokens());
    return entry.toBuilder()
        .setAccount(entry.getAccount().toBuilder().setApiTokens(tokens))
        .build();
  }

  private void note(Entry entry) {
    last = entry;
    if (cut.undoes(entry)) {
      obsolete.add(entry.getSequence());
      // Its shard may have applied it, and must still find that it has missed something.
      lastInShard.put(entry.getShard(), sequence() + SKIPPED);
      return;
    }
    if (entry.hasLastEntries()) {
      obsolete.add(entry.getSequence());
      LastEntries block = entry.getLastEntries();
      for (int i = 0; i < block.getShardsCount(); i++) {
        lastInShard.merge(block.getShards(i), block.getLastInShard(i), Math::max);
      }
    } else if (entry.getShard() != 0) {
      lastInShard.merge(entry.getShard(), entry.getSequence(), Math::max);
    }
    if (entry.getSequence() > horizon.getTrimmed()) {
      obsolete.addAll(Sweep.TRIM.obsolete(entry));
    }
    if (entry.hasNode()) {
      nodes.put(entry.getNode().getName(), entry.getNode());
    }
  }
}
