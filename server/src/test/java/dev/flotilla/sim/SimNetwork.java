package dev.flotilla.sim;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.MessageLite;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The wires between a world's machines, and their faults. */
public final class SimNetwork {
  /** A peer that has not answered for this long counts as down. */
  public static final Duration SILENCE = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(SimNetwork.class);

  /** One-way delays by {@code Node.distanceTo}. Each message takes up to half as long again. */
  private static final long[] LATENCY_NANOS = {5_000, 100_000, 1_000_000, 10_000_000};

  /** A request, a one-way message, or a successful answer. */
  public record Message(
      String from, String to, Method<?, ?> method, MessageLite body, boolean isAnswer) {}

  private record Direction(String from, String to) {}

  private final World world;
  private final Map<Direction, Link> links = new LinkedHashMap<>();
  private final Multiset<Direction> cuts = HashMultiset.create();
  private final List<Consumer<Message>> observers = new ArrayList<>();
  private final List<Consumer<String>> connectObservers = new ArrayList<>();
  private BiConsumer<Method<?, ?>, Long> onCharge = (_, _) -> {};
  private Predicate<Message> doomed = _ -> false;
  private ToLongBiFunction<Node, Node> latencyNanos =
      (from, to) -> LATENCY_NANOS[from.distanceTo(to)];
  private Function<Message, Duration> lateness = _ -> Duration.ZERO;
  private double lossRate;
  private double delayRate;
  private long delayNanos;

  SimNetwork(World world) {
    this.world = world;
  }

  /** Shows {@code observer} each message as it leaves its node. */
  public void observe(Consumer<Message> observer) {
    observers.add(observer);
  }

  /** Names each node that is connected to in advance. Here a first call costs no more without. */
  public void observeConnects(Consumer<String> observer) {
    connectObservers.add(observer);
  }

  void onConnect(String node) {
    connectObservers.forEach(observer -> observer.accept(node));
  }

  /** Sees whose share of a connection each flat request and answer would take. */
  public void observeCharges(BiConsumer<Method<?, ?>, Long> observer) {
    onCharge = observer;
  }

  void charge(Method<?, ?> method, long account) {
    onCharge.accept(method, account);
  }

  /** Loses the messages that match, in place of any earlier rule. Each breaks its connection. */
  public void dropIf(Predicate<Message> rule) {
    doomed = rule;
  }

  /**
   * Breaks the connection of each call that {@code rule} gives a time for, and yet delivers the
   * call so much later, as a paused proxy would. It takes the place of any earlier rule.
   */
  public void deliverLate(Function<Message, Duration> rule) {
    lateness = rule;
  }

  /** Gives each pair of nodes its least one-way delay. */
  public void setLatency(ToLongBiFunction<Node, Node> nanos) {
    latencyNanos = nanos;
  }

  /** Loses this share of the messages between nodes. Each breaks its connection. */
  public void setLoss(double rate) {
    lossRate = rate;
  }

  /** Holds this share of the messages between nodes, and those behind them, up to {@code most}. */
  public void setDelay(double rate, Duration most) {
    delayRate = rate;
    delayNanos = most.toNanos();
  }

  /** Stops what {@code from} sends to {@code to}, but not the reverse. */
  public void cut(String from, String to) {
    cuts.add(new Direction(from, to));
    reassess();
  }

  /** Undoes one {@link #cut}. The direction stays cut while there are others. */
  public void mend(String from, String to) {
    cuts.remove(new Direction(from, to));
    reassess();
  }

  /** Cuts {@code side} off from all other nodes, both ways, on top of earlier cuts. */
  public void partition(Collection<String> side) {
    for (Machine other : world.machines()) {
      if (!side.contains(other.name())) {
        for (String node : side) {
          cuts.add(new Direction(node, other.name()));
          cuts.add(new Direction(other.name(), node));
        }
      }
    }
    reassess();
  }

  public void isolate(String... side) {
    partition(List.of(side));
  }

  /** Ends every cut. Loss and delay stay. */
  public void heal() {
    cuts.clear();
    reassess();
  }

  public boolean isCut(String from, String to) {
    return !cuts.isEmpty() && cuts.contains(new Direction(from, to));
  }

  /** Runs {@code arrival} later if {@code message} is to be late, and says whether it is. */
  boolean holdsBack(Message message, Runnable arrival) {
    Duration late = message.from().equals(message.to()) ? Duration.ZERO : lateness.apply(message);
    if (late.isPositive()) {
      world.after(late, arrival);
    }
    return late.isPositive();
  }

  /** A test may add a node to the catalog alone. */
  boolean hasMachine(String node) {
    return world.topology().isInService(node);
  }

  Link link(Machine from, String to) {
    return links.computeIfAbsent(
        new Direction(from.name(), to), _ -> new Link(world, from, world.machine(to)));
  }

  /** Lets each link react to a change in the cuts or the machines. */
  void reassess() {
    links.values().forEach(Link::reassess);
  }

  void onRestart(Machine machine) {
    links.values().forEach(link -> link.onRestart(machine));
  }

  /** Records a message as sent, and says whether it is lost. */
  boolean loses(Message message) {
    world.trace(((long) message.method().number() << 32) + message.body().getSerializedSize());
    if (LOG.isTraceEnabled()) {
      String body =
          TextFormat.printer()
              .emittingSingleLine(true)
              .printToString((MessageOrBuilder) message.body());
      LOG.trace(
          "{} {} {}: {}",
          message.method().name(),
          message.isAnswer() ? "answered to" : "to",
          message.to(),
          Ascii.truncate(body, 4_000, "..."));
    }
    try {
      observers.forEach(observer -> observer.accept(message));
    } catch (RuntimeException | AssertionError violation) {
      // Many messages leave from a future's callback, which would swallow it.
      world.after(
          Duration.ZERO,
          () -> {
            throw violation;
          });
    }
    return doomed.test(message) || (!message.from().equals(message.to()) && happens(lossRate));
  }

  long drawLatencyNanos(Node from, Node to) {
    long least = latencyNanos.applyAsLong(from, to);
    long usual = world.random().nextLong(least, least * 3 / 2);
    return from != to && happens(delayRate)
        ? usual + world.random().nextLong(delayNanos + 1)
        : usual;
  }

  private boolean happens(double rate) {
    return rate > 0 && world.random().nextDouble() < rate;
  }
}
