package dev.flotilla.sim;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Roster;
import dev.flotilla.fleet.Topology;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.limits.guard.MemoryWatch;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.function.Consumer;

/** One node's clocks and disk, which last, and its process, which faults stop and start. */
public final class Machine {
  private final World world;
  private final Topology.Node node;
  private final Clocks clocks;
  private final Disk disk;
  private Consumer<NodeContext> program = _ -> {};
  private Topology fleetFile;
  private Release release = Release.THIS;
  private int markedLevel = release.oldestLevel();
  private SimLoop loop;
  private Endpoint endpoint;
  private NodeContext context;
  private SimMemory memory;
  private boolean powered = true;
  private boolean installed = true;
  private long suspendedAtNanos = -1;
  private long resumedAtNanos;
  private long tasks;

  Machine(World world, Topology.Node node) {
    this.world = world;
    this.node = node;
    this.fleetFile = world.topology();
    this.clocks = new Clocks(world);
    this.disk = new Disk(world.splitRandom());
    newProcess();
  }

  public String name() {
    return node.name();
  }

  public Topology.Node node() {
    return node;
  }

  /** The context of the latest process. */
  public NodeContext context() {
    return context;
  }

  /** The same node on one more loop of its latest process, which pauses and dies with that. */
  public NodeContext newLoop() {
    return context.on(new SideLoop(loop, world.splitRandom()), world.splitRandom());
  }

  /** That of the latest process. */
  public SimMemory memory() {
    return memory;
  }

  /** For the latest process. A test calls its review, as a real node's thread does. */
  public MemoryWatch newMemoryWatch(MemoryWatch.Mode mode) {
    return new MemoryWatch(context.memoryGuard(), mode, loop::nanoTime, context.metrics());
  }

  public Disk disk() {
    return disk;
  }

  /** Whether it has a process, paused or not. */
  public boolean isUp() {
    return !loop.isStopped();
  }

  public boolean isPaused() {
    return isUp() && loop.isPaused();
  }

  /** Runs {@code program} now, and again after every restart. */
  public void boot(Consumer<NodeContext> program) {
    this.program = program;
    if (installed) {
      program.accept(context);
    }
  }

  public Topology fleetFile() {
    return fleetFile;
  }

  /** The nodes that its fleet file lists, from the next restart on. At first it lists all. */
  public void setFleetFile(Topology file) {
    fleetFile = file;
  }

  /** Starts a new machine as another release, so that a test can make that release's data. */
  public void beginAs(Release other) {
    markedLevel = 0;
    restartAs(other);
  }

  /** Restarts it as another release. It stays down if its folder's level is too late for that. */
  public void restartAs(Release other) {
    crash();
    if (markedLevel <= other.newestLevel()) {
      release = other;
      markedLevel = Math.max(markedLevel, other.oldestLevel());
      restart();
    }
  }

  public int markedLevel() {
    return markedLevel;
  }

  /** Kills the process, if there is one. Peers soon see its connections close. */
  public void crash() {
    suspendedAtNanos = -1;
    if (isUp()) {
      loop.stop();
      disk.onCrash();
      world.network().reassess();
    }
  }

  /** Like a crash, but peers hear only silence, and the disk gets a new incarnation. */
  public void powerLoss() {
    powered = false;
    crash();
    disk.reboot();
    clocks.reboot();
  }

  /** Starts a new process on the disk, after killing any that runs. */
  public void restart() {
    if (!installed) {
      return;
    }
    crash();
    powered = true;
    newProcess();
    world.network().onRestart(this);
    program.accept(context);
  }

  /** Takes the machine away. Until it is installed again, nothing can boot or restart it. */
  public void uninstall() {
    powerLoss();
    installed = false;
  }

  public void install() {
    installed = true;
    restart();
  }

  public boolean isInstalled() {
    return installed;
  }

  /** Freezes the process, as SIGSTOP does. Its clocks run on, and messages wait for it. */
  public void pause() {
    checkState(isUp(), "%s is down", name());
    loop.pause();
    world.network().reassess();
  }

  /** A pause that the monotonic clock does not count, as a virtual machine's may not. */
  public void suspend() {
    pause();
    suspendedAtNanos = world.nanos();
  }

  public void resume() {
    if (suspendedAtNanos >= 0) {
      clocks.lose(world.nanos() - suspendedAtNanos);
      suspendedAtNanos = -1;
    }
    resumedAtNanos = world.nanos();
    loop.resume();
    world.network().reassess();
  }

  /** The true time at which its last pause ended. */
  public long resumedAtNanos() {
    return resumedAtNanos;
  }

  /** Makes the monotonic clock run at this multiple of true time. Call it before the boot. */
  public void setClockRate(double rate) {
    clocks.setRate(rate);
  }

  /** The running task has taken this long, by the machine's own clock alone. */
  public void spend(Duration time) {
    clocks.lose(-time.toNanos());
  }

  public void jumpWallClock(Duration by) {
    clocks.jumpWall(by);
  }

  /** The latest time that the wall clock has ever shown. */
  public long highestWallMillis() {
    return clocks.highestWallMillis();
  }

  /** Each background task takes up to this long. The default is 200 microseconds. */
  public void setBackgroundTime(Duration most) {
    loop.setBackgroundTime(most);
  }

  /** The tasks, timers and messages that its processes have run. */
  public long tasks() {
    return tasks;
  }

  void countTask() {
    tasks++;
  }

  boolean isPowered() {
    return powered;
  }

  Endpoint endpoint() {
    return endpoint;
  }

  private void newProcess() {
    loop = new SimLoop(world, this, clocks);
    endpoint = new Endpoint(world.network(), this, loop);
    MemoryStore store = disk.open(loop, this::crash);
    memory = new SimMemory();
    context =
        new NodeContext(
            node,
            new Roster(fleetFile, store),
            new FleetLevel(release, markedLevel, level -> markedLevel = level),
            world.limits(),
            world.limits().newHeapPool(),
            loop,
            world.splitRandom(),
            endpoint,
            store,
            loop::runInBackground,
            new SimpleMeterRegistry(),
            new MemoryGuard(memory));
  }
}
