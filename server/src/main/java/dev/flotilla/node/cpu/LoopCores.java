package dev.flotilla.node.cpu;

import com.google.common.io.MoreFiles;
import dev.flotilla.runtime.netty.NettyLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives each loop of a busy node a core of its own, if the node has just one for each.
 *
 * <p>Linux wakes a thread on an idle core, or else on its last. A core that runs one of the {@link
 * BulkThreads} is not idle, however low their priority. So a compaction would have a whole core,
 * while two loops shared another. See journal/busiest-region.md.
 */
public final class LoopCores {
  private static final Duration PERIOD = Duration.ofMillis(200);

  /** A node that starts under load needs a core for its compiler. */
  private static final Duration WARM_UP = Duration.ofMinutes(1);

  // The loops' mean share of a core. One that is quiet, or that other processes keep waiting, is
  // better off wherever there is room.
  private static final double BUSY = 0.4;
  private static final double QUIET = 0.3;

  private static final Path THREADS = Path.of("/proc/self/task");
  private static final ThreadMXBean JVM = ManagementFactory.getThreadMXBean();

  private final List<CoreAffinity> loops;

  /** Nodes that share their cores should not all have their own loop on the same one. */
  private final int rotation;

  /** The cores that the loops have been dealt. Empty while they are free. */
  private BitSet dealt = new BitSet();

  private boolean isBusy;
  private long startedThreads;
  private long reviewedNanos = System.nanoTime();
  private long ranNanos;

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
                    boolean isBusy = cores.review(ran, first.nanoTime());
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

  /** Takes the CPU time of all the loops so far, and says whether they are busy. */
  boolean review(long ranSoFarNanos, long nowNanos) {
    double share = (double) (ranSoFarNanos - ranNanos) / loops.size() / (nowNanos - reviewedNanos);
    isBusy = share > (isBusy ? QUIET : BUSY);
    reviewedNanos = nowNanos;
    ranNanos = ranSoFarNanos;
    if (isBusy || !dealt.isEmpty()) {
      BitSet given = CoreAffinity.ofProcess().cores();
      deal(isBusy && given.cardinality() == loops.size() ? given : new BitSet());
    }
    return isBusy;
  }

  /** With no cores, it sets the loops free. */
  void deal(BitSet cores) {
    boolean wereHeld = !dealt.isEmpty();
    if (!cores.equals(dealt)) {
      dealt = cores;
      int[] each = cores.stream().toArray();
      for (int i = 0; i < loops.size(); i++) {
        loops.get(i).set(each.length == 0 ? all() : only(each[(i + rotation) % each.length]));
      }
    }
    long started = JVM.getTotalStartedThreadCount();
    if (!wereHeld || started == startedThreads || freeOtherThreads()) {
      startedThreads = started;
    }
  }

  /** False if no descriptor is free. */
  private boolean freeOtherThreads() {
    try {
      for (Path folder : MoreFiles.listFiles(THREADS)) {
        CoreAffinity thread = new CoreAffinity(Integer.parseInt(folder.getFileName().toString()));
        if (!loops.contains(thread) && thread.cores().cardinality() == 1) {
          thread.set(all());
        }
      }
      return true;
    } catch (IOException e) {
      return false;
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
