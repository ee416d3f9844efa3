package dev.flotilla.host.read;

import dev.flotilla.object.port.UsageGate;
import dev.flotilla.raft.driver.Confirmations;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.LoopNetwork;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.shard.Grant;
import org.jspecify.annotations.Nullable;

/** What the reads need of their host. */
public interface ReadHost {
  /** Null unless this node serves the shard as its leader, in that era or a later one. */
  @Nullable HotDatabases leaderHere(int shard, int era);

  /** See {@link dev.flotilla.raft.driver.Replica#isConfirmedBy}. */
  LeaderAck leaderAck(int shard, String leader);

  /** For that loop alone. */
  Confirmations confirmOn(Loop loop, LoopNetwork network);

  /** Counts a lone read that has come to its database's leader, if this host still is that. */
  void countRead(Database database, String edge, boolean isBacklogged);

  /** Whether a grant may read a database now. For any thread. */
  boolean admits(Grant grant, Database database);

  UsageGate usageGate();
}
