package dev.flotilla.sim;

import dev.flotilla.control.placement.Policy;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.edge.EdgeSettings;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.node.Roles;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sqlite.Sqlite;
import java.nio.file.Path;
import java.util.List;

/** What a simulated node's roles need, with the default settings and the admin token "admin". */
public final class PlainServices {
  private PlainServices() {}

  public static Roles.Services of(
      NodeContext context, CatalogStore catalog, Path temporary, long objectMemoryBytes) {
    return new Roles.Services(
        () -> new Sessions(Sqlite.load(), context.limits(), context.loop()::nanoTime, temporary),
        _ -> context.background(),
        objectMemoryBytes,
        HotDatabases.HOT_PER_SECOND,
        Tuning.DEFAULT,
        () -> catalog,
        3_000,
        Policy.DEFAULT,
        new EdgeSettings("admin", List.of("secret"), "node", "", ""));
  }
}
