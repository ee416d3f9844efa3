package dev.flotilla.storage.log;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.Tables;
import dev.flotilla.storage.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tables, as seen through the changes that they do not hold yet. The loop writes, and any
 * thread reads.
 */
final class Overlay implements View {
  private final Tables tables;
  private final FetchedValues fetched;

  /** Newest first. The first takes writes, and the others are on their way to the tables. */
  private volatile ImmutableList<Layer> layers;

  /** The last change of the last whole batch. */
  private volatile long visible;

  Overlay(Tables tables) {
    this.tables = tables;
    this.fetched = new FetchedValues(tables);
    this.layers = ImmutableList.of(new Layer(0, tables::onDamage));
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
  void write(Batch batch) {
    Layer layer = layers.getFirst();
    List<Batch.Change> changes = batch.changes();
    for (int i = 0; i < changes.size(); i++) {
      Batch.Change change = changes.get(i);
      if (batch.putsNewKey(i) && change instanceof Batch.Put put) {
        layer.addNew(put);
      } else {
        layer.add(change);
      }
    }
    visible += changes.size();
  }

  /** Whether the changes since the last {@link #freeze} call for another. */
  boolean isFull(long maxBytes) {
    return layers.getFirst().isFull(maxBytes);
  }

  /** Starts a new layer, and returns the one before it. */
  Layer freeze() {
    Layer frozen = layers.getFirst();
    layers =
        ImmutableList.<Layer>builder()
            .add(new Layer(visible, tables::onDamage))
            .addAll(layers)
            .build();
    return frozen;
  }

  /** The tables now hold the oldest layer. */
  void drop(Layer oldest) {
    checkState(layers.getLast() == oldest, "checkpoints have ended out of order");
    fetched.forget(oldest::changes);
    layers = ImmutableList.copyOf(layers.subList(0, layers.size() - 1));
    oldest.release();
  }

  /** See {@link LoggedStore#fetchOn}. */
  CompletableFuture<?> fetch(Space space, byte[] key, Executor threads) {
    return layers.stream().anyMatch(it -> it.changes(space, key))
        ? CompletableFuture.completedFuture(null)
        : fetched.fetch(space, key, threads);
  }

  @Override
  public byte @Nullable [] get(Space space, byte[] key) {
    long sequence = visible;
    List<Layer> held = holdLayers();
    try {
      return get(held, sequence, fetched, space, key);
    } finally {
      release(held);
    }
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    return merge(() -> fetched.scan(space, from, until), space, from, until);
  }

  @Override
  public Scan stream(Space space, byte[] from, byte[] until) {
    return merge(() -> tables.stream(space, from, until), space, from, until);
  }

  // A scan or a snapshot of the tables must hold nothing newer than the layers that go with it. It
  // does not, if no layer was frozen while it was being opened.

  private Scan merge(Supplier<Scan> ofTables, Space space, byte[] from, byte[] until) {
    while (true) {
      List<Layer> seen = holdLayers();
      long sequence = visible;
      Scan base = ofTables.get();
      if (layers.getFirst() == seen.getFirst()) {
        return MergedScan.of(seen, sequence, base, space, from, until);
      }
      release(seen);
      base.close();
    }
  }

  Store.Snapshot snapshot() {
    while (true) {
      List<Layer> seen = holdLayers();
      long sequence = visible;
      Store.Snapshot base = tables.snapshot();
      if (layers.getFirst() == seen.getFirst()) {
        return new Snapshot(seen, sequence, base);
      }
      release(seen);
      base.close();
    }
  }

  private List<Layer> holdLayers() {
    while (true) {
      List<Layer> seen = layers;
      if (tryHold(seen)) {
        return seen;
      }
    }
  }

  /** It holds all of them, or none. */
  private static boolean tryHold(List<Layer> layers) {
    for (int i = 0; i < layers.size(); i++) {
      if (!layers.get(i).tryHold()) {
        release(layers.subList(0, i));
        return false;
      }
    }
    return true;
  }

  private static void release(List<Layer> layers) {
    layers.forEach(Layer::release);
  }

  private static byte @Nullable [] get(
      List<Layer> layers, long sequence, View base, Space space, byte[] key) {
    for (int i = 0; i < layers.size(); i++) {
      Layer layer = layers.get(i);
      int change = layer.resolve(space, key, layer.keys(space).get(key), sequence);
      if (change != SortedKeys.NONE) {
        return layer.value(change, key);
      }
    }
    return base.get(space, key);
  }

  private static final class Snapshot implements Store.Snapshot {
    private static final String CLOSED = "the snapshot has been closed";

    private final long sequence;
    private final Store.Snapshot base;
    private final List<Layer> layers;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** It takes over a hold on the layers. */
    Snapshot(List<Layer> layers, long sequence, Store.Snapshot base) {
      this.layers = layers;
      this.sequence = sequence;
      this.base = base;
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
      checkState(!closed.get(), CLOSED);
      return Overlay.get(layers, sequence, base, space, key);
    }

    @Override
    public Scan scan(Space space, byte[] from, byte[] until) {
      checkState(!closed.get() && tryHold(layers), CLOSED);
      return MergedScan.of(layers, sequence, base.scan(space, from, until), space, from, until);
    }

    @Override
    public void close() {
      if (!closed.getAndSet(true)) {
        release(layers);
      }
      base.close();
    }
  }
}
