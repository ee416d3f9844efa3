package dev.flotilla.edge.api.hrana;

import dev.flotilla.edge.query.Access;
import dev.flotilla.hrana.BodyFormat;

/** What the URL and the token of a query come to. */
public record QueryEndpoint(Access access, BodyFormat format) {
  long account() {
    return access.grant().getAccount();
  }
}
