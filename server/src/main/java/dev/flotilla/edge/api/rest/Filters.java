package dev.flotilla.edge.api.rest;

import dev.flotilla.auth.Claims;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.wire.catalog.Reach;

/** The parameters by which lists and usage are narrowed. */
final class Filters {
  private Filters() {}

  /** The caller's reach, within the call's {@code prefix}. */
  static Reach reach(Management management, Claims.Api account, ApiCall call) {
    String prefix = call.parameter("prefix", "");
    if (!prefix.isEmpty()) {
      management.checkLevel(Reaches.LEVEL, "prefix");
      Names.check("prefix", prefix);
    }
    return account.powers().reachWithin(prefix);
  }
}
