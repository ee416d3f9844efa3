package dev.flotilla.edge.api.hrana;

import dev.flotilla.edge.query.Access;
import dev.flotilla.hrana.BodyFormat;
import dev.flotilla.limits.Tenant;

/**
 * What the head of a query comes to.
 *
 * @param isPooled see {@link LibsqlClient#isPooled}
 */
public record QueryEndpoint(Access access, BodyFormat format, boolean isPooled) {
  /** A pool begins each use with no baton, so a program that sends one has kept its stream. */
  Access accessFor(String baton) {
    return isPooled && baton.isEmpty() ? access.closingUnseen() : access;
  }

  Tenant tenant() {
    return access.tenant();
  }
}
