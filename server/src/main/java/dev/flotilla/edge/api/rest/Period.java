package dev.flotilla.edge.api.rest;

import static java.time.temporal.ChronoUnit.HOURS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.PeriodQuery;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;

/** A call's {@code from} and {@code to}, widened to whole hours. Either may be left out. */
record Period(Optional<Instant> from, Optional<Instant> to) {
  static final Period ALWAYS = new Period(Optional.empty(), Optional.empty());

  private static final Instant LATEST = Instant.parse("9999-12-31T23:00:00Z");

  static Period of(ApiCall call) {
    Optional<Instant> start = time(call, "from");
    Optional<Instant> end = time(call, "to");
    if (start.isPresent() && end.isPresent() && start.get().isAfter(end.get())) {
      throw Code.BAD_REQUEST.because("from must not be after to");
    }
    return new Period(
        start.map(time -> time.truncatedTo(HOURS)),
        end.map(time -> time.minusNanos(1).plus(1, HOURS).truncatedTo(HOURS)));
  }

  PeriodQuery query(Claims.Api account) {
    PeriodQuery.Builder query =
        PeriodQuery.newBuilder()
            .setLedgerShard(account.ledgerShard())
            .setAccount(account.account())
            .setToHour(HOURS.between(Instant.EPOCH, to.orElse(LATEST)));
    from.ifPresent(time -> query.setFromHour(HOURS.between(Instant.EPOCH, time)));
    return query.build();
  }

  /** An answer's start, which says what the period was widened to. */
  ObjectNode view(Usage usage) {
    ObjectNode view = ApiJson.object("usage", Views.usage(usage));
    from.ifPresent(time -> view.put("from", time.toString()));
    to.ifPresent(time -> view.put("to", time.toString()));
    return view;
  }

  private static Optional<Instant> time(ApiCall call, String parameter) {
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
}
