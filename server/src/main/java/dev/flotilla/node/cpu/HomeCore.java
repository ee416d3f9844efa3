package dev.flotilla.node.cpu;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.flotilla.runtime.Loop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a busy loop on one core. Linux moves a thread whenever its last core is taken for a moment,
 * and the loop then needs milliseconds to fill the new core's cache. A loop that has to wait for
 * its core lets Linux choose again. The figures are in journal/thinner-path.md.
 */
public final class HomeCore {
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** A loop that runs for less than this part of the time finds its cache cold anyway. */
  private static final double BUSY = 0.3;

  /** The wait for the core, as a part of the time on it, that costs more than moving does. */
  private static final double CROWDED = 0.2;

  /** A node that starts under load needs all its cores for compiling and for waking databases. */
  private static final Duration WARM_UP = Duration.ofMinutes(1);

  private static final Path SCHEDULING = Path.of("/proc/thread-self/schedstat");
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final ThreadMXBean JVM = ManagementFactory.getThreadMXBean();
  private static final Set<CoreAffinity> LOOPS = ConcurrentHashMap.newKeySet();

  private final CoreAffinity own = CoreAffinity.ofThisThread();
  private boolean isHeld;
  private long startedThreads;

  // As of the last review.
  private long nanos = System.nanoTime();
  private long ranNanos = JVM.getCurrentThreadCpuTime();
  private long waitedNanos;

  /** For the calling thread. */
  HomeCore() {
    LOOPS.add(own);
  }

  public static void keep(Loop loop) {
    if (CoreAffinity.ofProcess().cores().cardinality() > 1) {
      loop.execute(() -> loop.repeat(PERIOD, PERIOD, new HomeCore()::review));
    }
  }

  /**
   * The same for a node's own loop, unless the operator has set a core aside for it. That is off by
   * default, since no node knows what else runs on its machine. Where several hosts share one, it
   * shortens the median wait by a third: see journal/slowest-percent-of-a-fleet.md.
   */
  public static void keepNodeLoop(Loop loop) {
    Integer core = Integer.getInteger("flotilla.loopCore");
    if (core == null) {
      keep(loop);
      return;
    }
    BitSet given = CoreAffinity.ofProcess().cores();
    checkArgument(
        core >= 0 && given.get(core) && given.cardinality() > 1,
        "flotilla.loopCore must be one of at least two cores that the node has, and those are %s",
        given);
    loop.execute(() ->
        loop.schedule(
            WARM_UP,
            () -> {
              HomeCore home = new HomeCore();
              home.takeAlone(core);
              loop.repeat(PERIOD, PERIOD, home::freeNewThreads);
            }));
  }

  /** Moves the loop to this core, and the process's other threads off it. */
  void takeAlone(int core) {
    BitSet rest = CoreAffinity.ofProcess().cores();
    rest.clear(core);
    listThreads().forEach(thread -> thread.set(rest));
    hold(core);
  }

  /**
   * A thread is born with the cores of the one that started it. The next review sees to that, and a
   * thread that cannot wait so long calls this.
   */
  static void leave() {
    CoreAffinity.ofThisThread().set(CoreAffinity.ofProcess().cores());
  }

  private void review() {
    long elapsed = System.nanoTime() - nanos;
    long ran = JVM.getCurrentThreadCpuTime() - ranNanos;
    nanos += elapsed;
    ranNanos += ran;
    setHeld(ran > BUSY * elapsed && !isCrowded(ran));
  }

  void setHeld(boolean wanted) {
    if (isHeld) {
      freeNewThreads();
    }
    if (wanted && !isHeld) {
      hold(CoreAffinity.currentCore());
    } else if (!wanted && isHeld) {
      isHeld = false;
      leave();
    }
  }

  /** It also says so if Linux does not count the wait. */
  private boolean isCrowded(long ran) {
    try {
      long before = waitedNanos;
      waitedNanos =
          Long.parseLong(Splitter.on(' ').splitToList(Files.readString(SCHEDULING)).get(1));
      return waitedNanos == 0 || waitedNanos - before > CROWDED * ran;
    } catch (IOException uncounted) {
      return true;
    }
  }

  private void hold(int core) {
    if (core >= 0) {
      BitSet home = new BitSet();
      home.set(core);
      isHeld = true;
      startedThreads = JVM.getTotalStartedThreadCount();
      own.set(home);
    }
  }

  private void freeNewThreads() {
    long before = startedThreads;
    startedThreads = JVM.getTotalStartedThreadCount();
    if (startedThreads == before) {
      return;
    }
    BitSet home = own.cores();
    for (CoreAffinity thread : listThreads()) {
      if (!LOOPS.contains(thread) && thread.cores().equals(home)) {
        thread.set(CoreAffinity.ofProcess().cores());
      }
    }
  }

  /** If no descriptor is free, the next review tries again. */
  List<CoreAffinity> listThreads() {
    try {
      return MoreFiles.listFiles(THREADS).stream()
          .map(folder -> new CoreAffinity(Integer.parseInt(folder.getFileName().toString())))
          .toList();
    } catch (IOException e) {
      startedThreads = 0;
      return List.of();
    }
  }
}
