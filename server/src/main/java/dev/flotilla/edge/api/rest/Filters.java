package dev.flotilla.edge.api.rest;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.wire.catalog.Reach;

/** The parameters by which lists and usage are narrowed. */
final class Filters {
  private Filters() {}

  /** The caller's reach, within the call's {@code prefix}. */
  static Reach reach(Claims.Api account, ApiCall call) {
    String prefix = call.parameter("prefix", "");
    if (!prefix.isEmpty()) {
      Names.check("prefix", prefix);
    }
    return account.powers().reachWithin(prefix);
  }
}
