package dev.flotilla.host.read;

import dev.flotilla.object.port.UsageGate;
import dev.flotilla.protocol.QueryCall;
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

  /** Counts a read that this host serves as its database's leader, as it would any query. */
  void count(QueryCall read, Database database);

  /** Whether a grant may read a database now. For any thread. */
  boolean admits(Grant grant, Database database);

  UsageGate usageGate();
}
