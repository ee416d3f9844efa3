package dev.flotilla.limits.guard;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import dev.flotilla.limits.Tenant;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a process's memory, and decides whom its {@link MemoryGuard} bars. One thread calls {@link
 * #review}. In a real node that is not a loop, since loops lag just when memory fills.
 */
public final class MemoryWatch {
  public enum Mode {
    ON,

    /** It only reports its alarms. Tests use it, so that the defence hides no wrong count. */
    WATCH
  }

  /** Commits can fill a gigabyte in a second. */
  public static final Duration PERIOD = Duration.ofMillis(10);

  private static final Logger LOG = LoggerFactory.getLogger(MemoryWatch.class);

  private static final long BAR_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long SHED_NANOS = Duration.ofMillis(500).toNanos();

  /** Recent work is that of this period and the one before it. */
  private static final long WORK_NANOS = Duration.ofSeconds(5).toNanos();

  /** Tabs explain a shortage if they come to this part of the area's ceiling. */
  private static final int EXPLAINED_DIVISOR = 8;

  /**
   * With nobody to blame, a full heap is probably garbage, and is left to G1 for longer. A bulk
   * load on one core has left 77% before G1 caught up.
   */
  private static final int UNEXPLAINED_HEAP_PERCENT = 85;

  private static final int SUDDEN_HEAP_PERCENT = 78;

  /**
   * At a second alarm the heap is short from here. A hoard just below the usual mark would
   * otherwise cost a full collection every few seconds.
   */
  private static final int HOARD_PERCENT = 45;

  /** How far past its critical mark an area may be, with garbage, while it drains. */
  private static final int DRAINING_MARGIN_PERCENT = 10;

  /** An account with less is blamed only as a last resort. */
  private static final long MODEST_BYTES = 4 << 20;

  private static final long LEAST_BLAMED_BYTES = 512 << 10;

  private record Bar(Blame blame, long untilNanos) {}

  private final MemoryGuard guard;
  private final MemoryProbe probe;
  private final Mode mode;
  private final LongSupplier clock;
  private final MeterRegistry metrics;
  private final List<AreaAlarm> alarms = new ArrayList<>();

  /** The oldest is first. */
  private final Deque<Bar> bars = new ArrayDeque<>();

  private long shedNanos;
  private long periodNanos;

  public MemoryWatch(MemoryGuard guard, Mode mode, LongSupplier nanoClock, MeterRegistry metrics) {
    this.guard = guard;
    this.probe = guard.probe;
    this.mode = mode;
    this.clock = nanoClock;
    this.metrics = metrics;
    this.periodNanos = clock.getAsLong();
    for (MemoryArea area : MemoryArea.values()) {
      alarms.add(new AreaAlarm(area, probe.ceilingBytes(area), periodNanos));
      Gauge.builder("flotilla.memory.used.bytes", () -> probe.usedBytes(area))
          .tag("area", nameOf(area))
          .register(metrics);
      count("alarms", area, 0);
      count("shortages", area, 0);
    }
    Gauge.builder("flotilla.memory.barred.databases", () -> guard.barred.tenants().size())
        .register(metrics);
  }

  /** Call it every {@link #PERIOD}. */
  public void review() {
    if (clock.getAsLong() - periodNanos >= WORK_NANOS) {
      periodNanos = clock.getAsLong();
      guard.noteRunningWork();
      guard.tabs.endPeriod();
    }
    for (AreaAlarm alarm : alarms) {
      read(alarm);
      if (alarm.isOver(alarm.area.alarmPercent) && alarm.hasGrownSinceLook()) {
        onAlarm(alarm);
      }
    }
    if (!bars.isEmpty() && clock.getAsLong() - bars.getFirst().untilNanos >= 0) {
      endOldestBar();
    }
    if (!bars.isEmpty() && clock.getAsLong() - shedNanos >= SHED_NANOS) {
      shed();
    }
  }

  private void onAlarm(AreaAlarm alarm) {
    boolean isHeap = alarm.area == MemoryArea.HEAP;
    boolean isExplained = explains(guard.tabs.openBytes(alarm.area), alarm);
    int patientPercent = alarm.hasGrownSuddenly() ? SUDDEN_HEAP_PERCENT : UNEXPLAINED_HEAP_PERCENT;
    if (isHeap && !isExplained && !alarm.isOver(patientPercent)) {
      return;
    }
    count("alarms", alarm.area, 1);
    long nowNanos = clock.getAsLong();
    Blame holders = isExplained ? blame(guard.tabs.open(alarm.area)) : Blame.NOBODY;
    if (mode == Mode.WATCH) {
      LOG.warn("Memory alarm: {}. The guard only watches, and would bar {}", state(alarm), holders);
      alarm.onLook(nowNanos);
      return;
    }
    if (isDraining(alarm)) {
      // A collection would only hold up the loops, which are freeing that memory.
      if (!guard.barred.includes(holders)) {
        bar(holders);
        LOG.warn("Memory is still short: {}. Barring {}", state(alarm), holders);
      }
      alarm.onLook(nowNanos);
      return;
    }
    boolean isHoard = isHeap && isExplained && alarm.wasLookedAtLately(nowNanos);
    boolean wasShort = alarm.wasShortLately(nowNanos);
    boolean isUrgent = wasShort || alarm.hasGrownSuddenly();
    measureLive(alarm);
    if (!alarm.isOver(isHoard ? HOARD_PERCENT : alarm.area.shortPercent)) {
      LOG.info("Memory alarm: {} after a full collection, which is enough", state(alarm));
      return;
    }
    alarm.onShort(nowNanos);
    count("shortages", alarm.area, 1);
    // If those with open tabs are barred already, and do not hold it, that has not helped.
    boolean isCauseUnknown = guard.barred.includes(holders) && !holdMost(holders, alarm);
    Blame blame = holders;
    // The other signs speak of the heap, and say nothing of who has SQLite's memory.
    if (alarm.area != MemoryArea.SQLITE) {
      blame = isCauseUnknown ? blame.and(blameByWork(alarm, isUrgent)) : blame;
      if (wasShort && alarm.isOver(alarm.area.criticalPercent) && !holdMost(holders, alarm)) {
        blame = blame.and(lastResort(alarm, isCauseUnknown));
      }
    }
    bar(blame);
    if (isHeap) {
      guard.caches.forEach(Runnable::run);
    }
    if (isCauseUnknown) {
      guard.ofIdle.forEach(Shedder::start);
    }
    LOG.warn("Memory is short: {}. Barring {}", state(alarm), blame);
  }

  /** Whether their open tabs come to most of what is in use. */
  private boolean holdMost(Blame blame, AreaAlarm alarm) {
    return 2 * Blame.sum(Maps.filterKeys(guard.tabs.open(alarm.area), blame::covers))
        > alarm.usedBytes();
  }

  /**
   * The next round may come too late. Either the load is of too many accounts to name, or it is
   * held where no tab shows it, and then probably for those who have most open, however light.
   */
  private Blame lastResort(AreaAlarm alarm, boolean isCauseUnknown) {
    return isCauseUnknown && !explains(guard.tabs.openBytes(alarm.area), alarm)
        ? Blame.ALL_THAT_IS_HEAVY.and(blame(guard.tabs.open(alarm.area), LEAST_BLAMED_BYTES))
        : Blame.ALL_THAT_IS_HEAVY;
  }

  /** Whether those who are barred still hold much, and there is time to wait for that to end. */
  private boolean isDraining(AreaAlarm alarm) {
    Map<Tenant, Long> ofBarred = Maps.filterKeys(guard.tabs.open(alarm.area), guard::bars);
    return explains(Blame.sum(ofBarred), alarm)
        && !alarm.isOver(alarm.area.criticalPercent + DRAINING_MARGIN_PERCENT);
  }

  /**
   * Whoever has lately allocated most may have kept none of it. So they are blamed only if there is
   * no time to see whether it helps to free what is idle, or if that has been tried.
   */
  private Blame blameByWork(AreaAlarm alarm, boolean isUrgent) {
    guard.noteRunningWork();
    Map<Tenant, Long> work = guard.tabs.recentWork();
    boolean isLikely =
        guard.barred.isNobody()
            && alarm.isOver(alarm.area.alarmPercent)
            && explains(Blame.sum(work), alarm);
    return isUrgent && (isLikely || alarm.isOver(alarm.area.criticalPercent))
        ? blame(work)
        : Blame.NOBODY;
  }

  private Blame blame(Map<Tenant, Long> weights) {
    return blame(weights, MODEST_BYTES);
  }

  private Blame blame(Map<Tenant, Long> weights, long modestBytes) {
    return Blame.of(weights, guard.tabs.recentWork().keySet(), modestBytes);
  }

  private static boolean explains(long bytes, AreaAlarm alarm) {
    return bytes >= alarm.ceilingBytes / EXPLAINED_DIVISOR;
  }

  private void bar(Blame blame) {
    if (!blame.isNobody()) {
      bars.addLast(new Bar(blame, clock.getAsLong() + BAR_NANOS));
      guard.barred = guard.barred.and(blame);
      shed();
    }
  }

  private void endOldestBar() {
    Blame blame = bars.removeFirst().blame;
    for (AreaAlarm alarm : alarms) {
      if (alarm.area != MemoryArea.DIRECT
          && alarm.isOver(alarm.area.criticalPercent)
          && isStillCritical(alarm)) {
        LOG.warn("Memory is still short: {}. Still barring {}", state(alarm), blame);
        Blame all = bars.stream().map(Bar::blame).reduce(blame, Blame::and);
        bars.clear();
        bar(all);
        return;
      }
    }
    guard.barred = bars.stream().map(Bar::blame).reduce(Blame.NOBODY, Blame::and);
    if (bars.isEmpty()) {
      LOG.info("Nobody is barred for memory any more");
    }
  }

  private boolean isStillCritical(AreaAlarm alarm) {
    measureLive(alarm);
    return alarm.isOver(alarm.area.criticalPercent);
  }

  private void shed() {
    shedNanos = clock.getAsLong();
    guard.ofBarred.forEach(Shedder::start);
  }

  /** Nothing but a collection tells the heap's garbage from what is live. */
  private void measureLive(AreaAlarm alarm) {
    if (alarm.area == MemoryArea.HEAP) {
      probe.collect();
      read(alarm);
    }
    alarm.onLook(clock.getAsLong());
  }

  private void read(AreaAlarm alarm) {
    alarm.onReading(probe.usedBytes(alarm.area), clock.getAsLong());
  }

  private void count(String event, MemoryArea area, int times) {
    metrics.counter("flotilla.memory." + event, "area", nameOf(area)).increment(times);
  }

  private static String state(AreaAlarm alarm) {
    return "%s has %s of %s MiB"
        .formatted(nameOf(alarm.area), alarm.usedBytes() >> 20, alarm.ceilingBytes >> 20);
  }

  private static String nameOf(MemoryArea area) {
    return Ascii.toLowerCase(area.name());
  }
}
