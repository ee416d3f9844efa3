package dev.flotilla.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.catalog.CatalogPositions;
import dev.flotilla.control.store.CatalogStore.Head;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A central store in a simulated world, for all of its sequencers. It can fail in every way. */
public final class MemoryCatalogStore implements CatalogStore {
  /** A backup. */
  public record Image(long epoch, Horizon horizon, SortedMap<Long, Entry> rows) {}

  private final World world;
  private final List<Runnable> hanging = new ArrayList<>();
  private TreeMap<Long, Entry> rows = new TreeMap<>();
  private Horizon horizon = Horizon.getDefaultInstance();
  private long epoch;
  private Duration mostDelay = Duration.ofMillis(2);
  private double failureRate;
  private boolean down;
  private boolean hung;
  private long operations;

  public MemoryCatalogStore(World world) {
    this.world = world;
  }

  /** Every call fails, and changes nothing. */
  public void setDown(boolean down) {
    this.down = down;
  }

  /** Calls stop before or after their commit, and go on when the hang ends. */
  public void setHung(boolean hung) {
    this.hung = hung;
    if (!hung) {
      hanging.forEach(this::later);
      hanging.clear();
    }
  }

  /** Each call takes up to this long. */
  public void setDelay(Duration most) {
    mostDelay = most;
  }

  /** This share of the calls fail, half of them after their commit. */
  public void setFailureRate(double rate) {
    failureRate = rate;
  }

  public Image copy() {
    return new Image(epoch, horizon, new TreeMap<>(rows));
  }

  public void restore(Image image) {
    epoch = image.epoch();
    horizon = image.horizon();
    rows = new TreeMap<>(image.rows());
  }

  public void empty() {
    restore(new Image(0, Horizon.getDefaultInstance(), new TreeMap<>()));
  }

  public long operations() {
    return operations;
  }

  @Override
  public CompletableFuture<Head> head() {
    return call(
        1,
        () ->
            new Head(
                epoch,
                rows.isEmpty()
                    ? CatalogPositions.START
                    : CatalogPositions.of(rows.lastEntry().getValue()),
                horizon,
                epoch > 0));
  }

  @Override
  public CompletableFuture<Void> claim(long claimed) {
    return write(2, () -> claimed > epoch, () -> epoch = claimed);
  }

  @Override
  public CompletableFuture<Void> append(long writer, long after, List<Entry> entries) {
    assertThat(entries).isNotEmpty().hasSameSizeAs(CatalogStore.oneOperation(entries));
    return write(
        1,
        () -> writer == epoch && after == (rows.isEmpty() ? 0 : rows.lastKey()),
        () -> entries.forEach(entry -> rows.put(entry.getSequence(), entry)));
  }

  @Override
  public CompletableFuture<List<Entry>> read(long after) {
    return call(
        1,
        () ->
            CatalogStore.oneOperation(
                rows.tailMap(after, false).values().stream().limit(MAX_ROWS).toList()));
  }

  @Override
  public CompletableFuture<Void> trim(long writer, Horizon next, List<Long> sequences) {
    return write(
        CatalogStore.trimOperations(sequences.size()),
        () -> writer == epoch,
        () -> {
          horizon = next;
          sequences.forEach(rows::remove);
        });
  }

  @Override
  public CompletableFuture<Void> clear(long writer, Horizon next) {
    return write(
        4,
        () -> writer == epoch,
        () -> {
          horizon = next;
          rows.clear();
        });
  }

  private CompletableFuture<Void> write(int cost, Supplier<Boolean> allowed, Runnable change) {
    return call(
        cost,
        () -> {
          if (!allowed.get()) {
            throw Code.NOT_LEADER.because("the store refused the write");
          }
          change.run();
          return null;
        });
  }

  private <T> CompletableFuture<T> call(int cost, Supplier<T> body) {
    CompletableFuture<T> result = new CompletableFuture<>();
    later(() -> {
      try {
        failSometimes();
        operations += cost;
        T value = body.get();
        failSometimes();
        later(() -> result.complete(value));
      } catch (Failure failure) {
        later(() -> result.completeExceptionally(failure));
      }
    });
    return result;
  }

  private void failSometimes() {
    if (down || (failureRate > 0 && world.random().nextDouble() < failureRate / 2)) {
      throw Code.OUTCOME_UNKNOWN.because("the central store failed");
    }
  }

  private void later(Runnable step) {
    world.after(
        Duration.ofNanos(world.random().nextLong(mostDelay.toNanos() / 2 + 1)),
        () -> {
          if (hung) {
            hanging.add(step);
          } else {
            step.run();
          }
        });
  }
}
