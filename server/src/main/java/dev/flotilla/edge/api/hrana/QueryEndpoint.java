package dev.flotilla.edge.api.hrana;

import dev.flotilla.edge.query.Access;
import dev.flotilla.hrana.BodyFormat;
import dev.flotilla.limits.Tenant;

/** What the head of a query comes to. */
public record QueryEndpoint(Access access, BodyFormat format) {
  Tenant tenant() {
    return access.tenant();
  }
}
