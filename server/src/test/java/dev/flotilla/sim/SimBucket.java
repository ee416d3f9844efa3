package dev.flotilla.sim;

import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A place for backups in a world. A request takes effect at some moment before its answer, even if
 * its sender has died. One that fails may have taken effect, or may do so seconds later.
 */
public final class SimBucket {
  public static final Duration USUAL_DELAY = Duration.ofMillis(30);

  private static final Duration MAX_LATENESS = Duration.ofSeconds(20);

  private final World world;
  private final boolean isBilled;
  private final MemoryBlobs objects = new MemoryBlobs();
  private final Set<String> cutOff = new HashSet<>();
  private Consumer<String> onDeleted = _ -> {};
  private Duration delay = USUAL_DELAY;
  private double failureRate;
  private long requests;

  /** Unless it is billed, nodes take it for a folder. */
  public SimBucket(World world, boolean isBilled) {
    this.world = world;
    this.isBilled = isBilled;
  }

  /** What it holds, for a check, with no delay and no fault. */
  public MemoryBlobs objects() {
    return objects;
  }

  public long requests() {
    return requests;
  }

  /** Each way of a request takes up to this long. */
  public void setDelay(Duration most) {
    delay = most;
  }

  public void setFailureRate(double rate) {
    failureRate = rate;
  }

  public void setCutOff(String node, boolean isCutOff) {
    var _ = isCutOff ? cutOff.add(node) : cutOff.remove(node);
  }

  /** Tells the path of each object once it has gone. */
  public void observeDeletes(Consumer<String> observer) {
    onDeleted = observer;
  }

  public BlobStore seenFrom(String node, Threads threads) {
    return new Connection(node, threads);
  }

  private final class Connection implements BlobStore {
    private final String node;
    private final Threads threads;

    Connection(String node, Threads threads) {
      this.node = node;
      this.threads = threads;
    }

    @Override
    public boolean isBucket() {
      return isBilled;
    }

    @Override
    public void put(String folder, String name, byte[] content) {
      change(() -> {
        objects.nowMillis = World.wallTime(world.nanos()).toEpochMilli();
        objects.put(folder, name, content);
      });
    }

    @Override
    public byte[] get(String folder, String name) {
      return request(() -> objects.get(folder, name));
    }

    @Override
    public boolean has(String folder, String name) {
      return request(() -> objects.has(folder, name));
    }

    @Override
    public Stream<Listed> list(String folder, String after) {
      return request(() -> objects.list(folder, after).toList()).stream();
    }

    @Override
    public Page listPage(String folder, String after) {
      return request(() -> objects.listPage(folder, after));
    }

    @Override
    public void delete(String folder, List<String> names) {
      for (String name : names) {
        change(() -> {
          objects.delete(folder, List.of(name));
          onDeleted.accept(folder + "/" + name);
        });
      }
    }

    private void change(Runnable effect) {
      var _ =
          request(() -> {
            effect.run();
            return true;
          });
    }

    private <T> T request(Supplier<T> effect) {
      if (!SimThreads.canWait()) {
        return effect.get();
      }
      requests++;
      CompletableFuture<T> answer = new CompletableFuture<>();
      Duration arrival = upTo(delay);
      Duration roundTrip = arrival.plus(upTo(delay));
      boolean isCutOff = cutOff.contains(node);
      if (isCutOff || world.random().nextDouble() < failureRate) {
        if (!isCutOff && world.random().nextBoolean()) {
          var _ = after(world.random().nextBoolean() ? arrival : upTo(MAX_LATENESS), effect);
        }
        world.after(
            roundTrip,
            () -> answer.completeExceptionally(Code.UNAVAILABLE.because("the bucket failed")));
      } else {
        CompletableFuture<T> outcome = after(arrival, effect);
        world.after(
            roundTrip.plusNanos(1),
            () -> {
              var _ =
                  outcome.isCompletedExceptionally()
                      ? answer.completeExceptionally(outcome.exceptionNow())
                      : answer.complete(outcome.resultNow());
            });
      }
      return threads.await(answer);
    }

    private <T> CompletableFuture<T> after(Duration wait, Supplier<T> effect) {
      CompletableFuture<T> outcome = new CompletableFuture<>();
      world.after(
          wait,
          () -> {
            try {
              outcome.complete(effect.get());
            } catch (Failure failure) {
              outcome.completeExceptionally(failure);
            }
          });
      return outcome;
    }

    private Duration upTo(Duration most) {
      return Duration.ofNanos(world.random().nextLong(most.toNanos() + 1));
    }
  }
}
