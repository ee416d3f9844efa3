package dev.flotilla.edge.api;

import dev.flotilla.edge.Access;
import dev.flotilla.hrana.BodyFormat;

/** What the URL and the token of a query come to. */
record QueryEndpoint(Access access, BodyFormat format) {
  long account() {
    return access.grant().getAccount();
  }
}
