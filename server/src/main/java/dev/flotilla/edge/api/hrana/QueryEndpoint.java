package dev.flotilla.edge.api.hrana;

import dev.flotilla.edge.query.Access;
import dev.flotilla.hrana.BodyFormat;
import dev.flotilla.limits.Tenant;

/** What the URL and the token of a query come to. */
public record QueryEndpoint(Access access, BodyFormat format) {
  Tenant tenant() {
    return access.tenant();
  }
}
