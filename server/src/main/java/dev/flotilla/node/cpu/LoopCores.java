package dev.flotilla.node.cpu;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.flotilla.runtime.netty.NettyLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/**
 * Gives each loop of a busy node a core of its own, if the node has just one for each.
 *
 * <p>Linux wakes a thread on an idle core, or else on its last. A core that runs one of the {@link
 * BulkThreads} is not idle, however low their priority. So a compaction would have a whole core,
 * while two loops shared another. See journal/busiest-region.md.
 *
 * <p>The first loop is the node's own, which every write passes. The threads that it wakes gather
 * on its core. So once it is the busiest loop they are kept off that, until the others are busier
 * and full. See journal/starved-and-hot.md.
 */
public final class LoopCores {
  /**
   * Nanoseconds so far. A loop is awake while it runs, or waits for a core.
   *
   * @param ran of all the loops together
   * @param othersAwake the mean of all but the first
   */
  record Times(long now, long ran, long firstAwake, long othersAwake) {}

  private static final Duration PERIOD = Duration.ofMillis(200);

  /** A node that starts under load needs a core for its compiler. */
  private static final Duration WARM_UP = Duration.ofMinutes(1);

  // The loops' mean share of a core. One that is quiet, or that other processes keep waiting, is
  // better off wherever there is room.
  private static final double BUSY = 0.4;
  private static final double QUIET = 0.3;

  /** Client loops that are awake for more of the time cannot bear the other threads alone. */
  private static final double FULL = 0.85;

  /** These run while every loop is paused. */
  private static final Pattern COLLECTOR = Pattern.compile("GC Thread#\\d+|VM Thread");

  private static final Path THREADS = Path.of("/proc/self/task");
  private static final ThreadMXBean JVM = ManagementFactory.getThreadMXBean();

  private final List<CoreAffinity> loops;

  /** Nodes that share their cores should not all have their own loop on the same one. */
  private final int rotation;

  /** The cores that the loops have been dealt. Empty while they are free. */
  private BitSet dealt = new BitSet();

  /** The cores that the other threads have been given. */
  private BitSet shared = all();

  private boolean isBusy;
  private boolean isFirstAlone;
  private long startedThreads;
  private Times reviewed = new Times(System.nanoTime(), 0, 0, 0);

  LoopCores(List<CoreAffinity> loops) {
    this.loops = loops;
    this.rotation = ThreadLocalRandom.current().nextInt(loops.size());
  }

  /** The first of {@code loops} watches them all, and tells each whether the node is busy. */
  public static void watch(List<NettyLoop> loops) {
    record Running(long id, CoreAffinity affinity) {}
    List<CompletableFuture<Running>> asked =
        loops.stream()
            .map(loop ->
                CompletableFuture.supplyAsync(
                    () ->
                        new Running(Thread.currentThread().threadId(), CoreAffinity.ofThisThread()),
                    loop))
            .toList();
    NettyLoop first = loops.getFirst();
    CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenRunAsync(
            () -> {
              List<Running> threads = asked.stream().map(CompletableFuture::join).toList();
              LoopCores cores = new LoopCores(threads.stream().map(Running::affinity).toList());
              first.repeat(
                  WARM_UP,
                  PERIOD,
                  () -> {
                    long ran = threads.stream().mapToLong(it -> JVM.getThreadCpuTime(it.id)).sum();
                    boolean isBusy = cores.review(cores.times(first.nanoTime(), ran));
                    loops.forEach(loop -> loop.setNodeBusy(isBusy));
                  });
            },
            first);
  }

  /**
   * A thread is born with the cores of the one that started it. The next review sees to that, and a
   * thread that cannot wait so long calls this.
   */
  static void leave() {
    CoreAffinity.ofThisThread().set(CoreAffinity.ofProcess().cores());
  }

  /** Says whether the loops are busy. */
  boolean review(Times times) {
    double span = (double) (times.now - reviewed.now);
    double firstAwake = (times.firstAwake - reviewed.firstAwake) / span;
    double othersAwake = (times.othersAwake - reviewed.othersAwake) / span;
    isBusy = (times.ran - reviewed.ran) / span / loops.size() > (isBusy ? QUIET : BUSY);
    isFirstAlone = firstAwake > othersAwake || (isFirstAlone && othersAwake < FULL);
    reviewed = times;
    if (isBusy || !dealt.isEmpty()) {
      BitSet given = CoreAffinity.ofProcess().cores();
      deal(isBusy && given.cardinality() == loops.size() ? given : new BitSet());
    }
    return isBusy;
  }

  /** With no cores, it sets the loops free. */
  void deal(BitSet cores) {
    boolean wereHeld = !dealt.isEmpty();
    int[] each = cores.stream().toArray();
    if (!cores.equals(dealt)) {
      dealt = cores;
      for (int i = 0; i < loops.size(); i++) {
        loops.get(i).set(each.length == 0 ? all() : only(each[(i + rotation) % each.length]));
      }
    }
    BitSet rest = all();
    if (isFirstAlone && each.length > 0) {
      rest.clear(each[rotation]);
    }
    long started = JVM.getTotalStartedThreadCount();
    boolean isPlaced = rest.equals(shared) && (!wereHeld || started == startedThreads);
    if (isPlaced || placeOtherThreads(rest)) {
      shared = rest;
      startedThreads = started;
    }
  }

  /** False if no descriptor is free. */
  private boolean placeOtherThreads(BitSet cores) {
    try {
      for (Path folder : MoreFiles.listFiles(THREADS)) {
        CoreAffinity thread = new CoreAffinity(Integer.parseInt(folder.getFileName().toString()));
        boolean isOther = !loops.contains(thread) && !thread.equals(CoreAffinity.ofProcess());
        if (isOther && !thread.cores().equals(cores) && !BulkThreads.isNamed(folder, COLLECTOR)) {
          thread.set(cores);
        }
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private Times times(long nowNanos, long ranNanos) {
    long others = loops.stream().skip(1).mapToLong(LoopCores::awakeNanos).sum();
    return new Times(nowNanos, ranNanos, awakeNanos(loops.getFirst()), others / (loops.size() - 1));
  }

  /** It is 0 if Linux does not say. */
  private static long awakeNanos(CoreAffinity thread) {
    try {
      String times = Files.readString(THREADS.resolve(thread.threadId() + "/schedstat"));
      return Splitter.on(' ').splitToStream(times).limit(2).mapToLong(Long::parseLong).sum();
    } catch (IOException e) {
      return 0;
    }
  }

  private static BitSet all() {
    return CoreAffinity.ofProcess().cores();
  }

  private static BitSet only(int core) {
    BitSet one = new BitSet();
    one.set(core);
    return one;
  }
}
