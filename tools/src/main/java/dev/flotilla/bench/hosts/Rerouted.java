package dev.flotilla.bench.hosts;

import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.load.Doors;
import java.util.random.RandomGenerator;

/** Like a load balancer, it sends the clients of an edge that is out to the next one. */
final class Rerouted implements Doors {
  private static final int NONE = -1;

  private final Doors doors;
  private final int edges;
  private volatile int out = NONE;

  Rerouted(Doors doors, int edges) {
    this.edges = edges;
    this.doors = doors;
  }

  void takeOut(int edge) {
    out = edge;
  }

  void putBack() {
    out = NONE;
  }

  @Override
  public int home(int index) {
    return around(doors.home(index));
  }

  @Override
  public int homeOrElsewhere(int home, RandomGenerator random) {
    return around(doors.homeOrElsewhere(home, random));
  }

  @Override
  public int entry(int index, RandomGenerator random) {
    return around(doors.entry(index, random));
  }

  @Override
  public long detourNanos(Database database) {
    return doors.detourNanos(database);
  }

  private int around(int edge) {
    return edge == out ? (edge + 1) % edges : edge;
  }
}
