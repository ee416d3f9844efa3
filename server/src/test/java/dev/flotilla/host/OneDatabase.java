package dev.flotilla.host;

import dev.flotilla.fleet.Limits;
import dev.flotilla.protocol.ReplicaCalls;
import dev.flotilla.runtime.Release;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.raft.ChangeMembers;
import dev.flotilla.wire.raft.Members;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts each test with a database that has the table {@code t(v)}, led by host {@code a}. */
public abstract class OneDatabase {
  public static final String COUNT = "SELECT count(*) FROM t";
  public static final String INSERT = "INSERT INTO t VALUES (1)";

  public HostRig rig;
  public World world;
  public Database database;

  @BeforeEach
  void start(@TempDir Path temporary) {
    start(temporary, _ -> {});
  }

  /** Replaces the rig with one whose shards begin at level 5. */
  public void startAgainAtLevelFive(Path temporary) {
    start(temporary, World::fromLevelFive);
  }

  private void start(Path temporary, Consumer<World> beforeBoot) {
    rig = new HostRig(temporary, objectMemoryBytes(), limits(), hostsOfOtherShard(), beforeBoot);
    world = rig.world;
    database = rig.create();
    rig.run(database, "CREATE TABLE t(v)");
  }

  protected long objectMemoryBytes() {
    return 1 << 20;
  }

  protected List<String> hostsOfOtherShard() {
    return HostRig.HOSTS;
  }

  protected Limits limits() {
    return Limits.DEFAULT;
  }

  /** One statement that inserts rows of about a page each. */
  public static String fill(int rows) {
    return "INSERT INTO t WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d) SELECT printf('%%.*c', 4000, 'x') FROM n"
        .formatted(rows);
  }

  public Members preferLeader(String leader, long version) {
    ChangeMembers change =
        ChangeMembers.newBuilder()
            .setShard(HostRig.SHARD)
            .addAllMembers(HostRig.HOSTS)
            .setPreferredLeader(leader)
            .setVersion(version)
            .build();
    return world.await(rig.call(HostRig.SHARD, ReplicaCalls.CHANGE_MEMBERS, change));
  }

  /** Takes the hosts and their shards to this release's newest level. */
  public void raiseLevel() {
    world.machines().forEach(it -> it.context().level().raise(Release.THIS.newestLevel()));
    world.runFor(Duration.ofSeconds(2));
  }

  /** The leader keeps hearing the test, but reaches no follower. */
  public void cutLeaderFromFollowers() {
    for (String follower : new String[] {"b", "c"}) {
      world.network().cut("a", follower);
      world.network().cut(follower, "a");
    }
  }

  /** A host's clock follows a jump only slowly, so the hosts are down meanwhile. */
  public void passHours(int hours) {
    world.runFor(Duration.ofSeconds(3));
    for (String host : HostRig.HOSTS) {
      world.machine(host).crash();
      world.machine(host).jumpWallClock(Duration.ofHours(hours));
    }
    HostRig.HOSTS.forEach(host -> world.machine(host).restart());
    world.runFor(Duration.ofSeconds(15));
  }
}
