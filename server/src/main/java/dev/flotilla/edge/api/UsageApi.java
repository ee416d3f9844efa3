package dev.flotilla.edge.api;

import static dev.flotilla.edge.api.Routes.ORGANIZATION;
import static java.time.temporal.ChronoUnit.HOURS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.http.Json;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The calls that say what an account or a database has used. */
final class UsageApi {
  private static final Instant LATEST = Instant.parse("9999-12-31T23:00:00Z");

  private final Management management;

  UsageApi(Management management) {
    this.management = management;
  }

  void addTo(Routes routes) {
    routes.forAccount(Endpoint.get(ORGANIZATION + "/usage").taking("from", "to"), this::ofAccount);
    routes.forAccount(Endpoint.get(ORGANIZATION + "/databases/{name}/usage"), this::ofDatabase);
  }

  /** A period is widened to whole hours, and the answer says to which. */
  private CompletableFuture<?> ofAccount(Claims.Api account, Call call) {
    Optional<Instant> start = time(call, "from");
    Optional<Instant> end = time(call, "to");
    if (start.isPresent() && end.isPresent() && start.get().isAfter(end.get())) {
      throw Code.BAD_REQUEST.because("from must not be after to");
    }
    Optional<Instant> from = start.map(time -> time.truncatedTo(HOURS));
    Optional<Instant> to = end.map(time -> time.minusNanos(1).plus(1, HOURS).truncatedTo(HOURS));
    var usage =
        from.isEmpty() && to.isEmpty()
            ? management.accounts().usage(account)
            : management.accounts().usage(account, from, to.orElse(LATEST));
    return usage.thenApply(counted -> {
      ObjectNode view = Json.object("usage", Views.usage(counted));
      from.ifPresent(time -> view.put("from", time.toString()));
      to.ifPresent(time -> view.put("to", time.toString()));
      return Json.object("organization", view);
    });
  }

  private static Optional<Instant> time(Call call, String parameter) {
    try {
      // The + of an offset that was not escaped arrives as a space.
      Optional<Instant> time =
          call.parameter(parameter).map(text -> Instant.parse(text.replace(' ', '+')));
      if (time.filter(it -> it.isBefore(Instant.EPOCH) || it.isAfter(LATEST)).isPresent()) {
        throw Code.BAD_REQUEST.because(parameter + " must be in the years 1970 to 9999");
      }
      return time;
    } catch (DateTimeParseException e) {
      throw Code.BAD_REQUEST.because(parameter + " must be a time such as 2027-01-05T09:00:00Z");
    }
  }

  /** Turso's client reads {@code usage}, and its OpenAPI file says {@code total}. */
  private CompletableFuture<?> ofDatabase(Claims.Api account, Call call) {
    return management
        .databases()
        .describe(account, call.get("name"))
        .thenApply(object -> {
          ObjectNode usage = Views.usage(object.getUsage());
          return Json.object(
              "database",
              Json.object()
                  .put("uuid", object.getDatabase().getRoute().getId())
                  .putPOJO("usage", usage)
                  .putPOJO("total", usage)
                  .putPOJO("instances", List.of()));
        });
  }
}
