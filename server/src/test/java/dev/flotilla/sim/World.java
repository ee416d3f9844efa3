package dev.flotilla.sim;

import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Release;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A fleet of machines in virtual time, on the calling thread. One seed decides everything.
 *
 * <p>Every machine is up from the start, with nothing running on it. Nothing happens outside the
 * {@code run} and {@code await} methods. They throw if a task throws, even inside a future's
 * callback, or logs an exception as an error, since each is a broken invariant.
 */
public final class World {
  static final Instant BEGAN = Instant.parse("2027-01-01T00:00:00Z");

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int MAX_EVENTS_IN_AN_INSTANT = 2_000_000;

  private static final ThreadLocal<World> LATEST = new ThreadLocal<>();

  private record Event(long nanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(nanos, other.nanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final long seed;
  private final SplittableRandom random;
  private final Topology topology;
  private final Limits limits;
  private final SimNetwork network;
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final PriorityQueue<Event> queue = new PriorityQueue<>();

  /** Events that were due as soon as they were scheduled. Most are, and they need no sorting. */
  private final Queue<Event> immediate = new ArrayDeque<>();

  private final List<Runnable> invariants = new ArrayList<>();
  private final List<Throwable> bugs = new ArrayList<>();
  private final Map<Throwable, AtomicInteger> expected = new HashMap<>();
  private long nowNanos;
  private long scheduled;
  private long events;
  private int eventsInThisInstant;
  private long traceHash;
  private Machine active;

  public World(long seed, Topology topology) {
    this(seed, topology, Limits.DEFAULT);
  }

  public World(long seed, Topology topology, Limits limits) {
    LATEST.set(this);
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.topology = topology;
    this.limits = limits;
    this.network = new SimNetwork(this);
    for (Topology.Node node : topology.nodes()) {
      machines.put(node.name(), new Machine(this, node));
    }
  }

  /** Has its new machines begin at the level of release 0.5.0, from which they can be raised. */
  public World fromLevelFive() {
    machines().forEach(it -> it.beginAs(new Release("any", 5, Release.THIS.newestLevel())));
    return this;
  }

  public Topology topology() {
    return topology;
  }

  public SimNetwork network() {
    return network;
  }

  public RandomGenerator random() {
    return random;
  }

  public Machine machine(String name) {
    return machines.get(topology.node(name).name());
  }

  public List<Machine> machines() {
    return List.copyOf(machines.values());
  }

  /** The context of the node's current process. A restart makes a new one. */
  public NodeContext context(String name) {
    return machine(name).context();
  }

  /** Runs {@code program} on every machine now, and again whenever that machine restarts. */
  public void boot(Consumer<NodeContext> program) {
    machines.values().forEach(machine -> machine.boot(program));
  }

  /** The true time since the world began, which no node can read. */
  public long nanos() {
    return nowNanos;
  }

  /** What a wall clock that is right shows, {@code nanos} after the world began. */
  public static Instant wallTime(long nanos) {
    return BEGAN.plusNanos(nanos);
  }

  /** Schedules a task of the test's own. No fault affects it. */
  public void after(Duration delay, Runnable task) {
    afterNanos(delay.toNanos(), task);
  }

  /** Runs {@code invariant} after every event. */
  public void checkAlways(Runnable invariant) {
    invariants.add(invariant);
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds, and throws if that takes over a minute. */
  public void runUntil(BooleanSupplier condition) {
    if (!runUntil(condition, PATIENCE)) {
      throw new AssertionError(describe() + ": still waiting after " + PATIENCE);
    }
  }

  /** Runs until {@code condition} holds, or gives false once {@code limit} has passed. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long endNanos = nowNanos + limit.toNanos();
    try (var _ = Bugs.collectInto(bugs)) {
      while (!condition.getAsBoolean()) {
        Queue<Event> next = earliest();
        if (next.isEmpty() || next.element().nanos > endNanos) {
          nowNanos = endNanos;
          return condition.getAsBoolean();
        }
        run(next.remove());
      }
      return true;
    }
  }

  /**
   * Lets a node log this very exception, which a test has planted, and counts how often it does. If
   * a task of a loop throws it, that still fails the test.
   */
  public AtomicInteger expectLogged(RuntimeException planted) {
    AtomicInteger times = new AtomicInteger();
    expected.put(planted, times);
    return times;
  }

  /** Runs until {@code future} completes, and gives its value or throws its {@link Failure}. */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone);
    if (future.isCompletedExceptionally() && future.exceptionNow() instanceof Failure failure) {
      throw failure;
    }
    return future.join();
  }

  /** Runs until {@code future} completes, which it must do with a {@link Failure}. */
  public Failure awaitFailure(CompletableFuture<?> future) {
    Object value;
    try {
      value = await(future);
    } catch (Failure failure) {
      return failure;
    }
    throw new AssertionError(describe() + ": expected a failure, but got " + value);
  }

  public long events() {
    return events;
  }

  /** A digest of every event and message so far. Two runs of one seed give the same. */
  public long traceHash() {
    return traceHash;
  }

  /** The seed, the time, and the node whose task is running. */
  public String describe() {
    return "seed %d at %.6f s%s"
        .formatted(seed, nowNanos / 1e9, active == null ? "" : " on " + active.name());
  }

  /** Describes the last world that this thread made. */
  static String describeLatest() {
    return LATEST.get() == null ? "" : LATEST.get().describe();
  }

  Limits limits() {
    return limits;
  }

  RandomGenerator splitRandom() {
    return random.split();
  }

  void afterNanos(long delayNanos, Runnable task) {
    (delayNanos > 0 ? queue : immediate)
        .add(new Event(nowNanos + Math.max(0, delayNanos), scheduled++, task));
  }

  void enter(Machine machine) {
    active = machine;
  }

  void trace(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 23) * 0x9e3779b97f4a7c15L;
  }

  private boolean countIfExpected(Throwable bug) {
    AtomicInteger times = expected.get(bug);
    return times != null && times.incrementAndGet() > 0;
  }

  private Queue<Event> earliest() {
    return immediate.isEmpty()
            || (!queue.isEmpty() && queue.element().compareTo(immediate.element()) < 0)
        ? queue
        : immediate;
  }

  private void run(Event event) {
    eventsInThisInstant = event.nanos == nowNanos ? eventsInThisInstant + 1 : 0;
    nowNanos = event.nanos;
    events++;
    trace(nowNanos);
    try {
      if (eventsInThisInstant > MAX_EVENTS_IN_AN_INSTANT) {
        throw new IllegalStateException("tasks follow each other without end");
      }
      event.task.run();
      invariants.forEach(Runnable::run);
      if (!bugs.isEmpty()) {
        bugs.removeIf(this::countIfExpected);
      }
    } catch (RuntimeException | AssertionError thrown) {
      bugs.add(thrown);
    }
    if (!bugs.isEmpty()) {
      Throwable first = bugs.getFirst();
      bugs.clear();
      throw new AssertionError(describe() + ": " + first, first);
    }
    active = null;
  }
}
