package dev.flotilla.host.usage;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.Comparators;
import dev.flotilla.wire.status.BusyDatabase;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Picks the databases with the most requests, and those that use the most CPU. */
public final class Busiest {
  private static final int LISTED = 10;

  private Busiest() {}

  public static List<BusyDatabase> among(Collection<BusyDatabase> all) {
    return among(
        all,
        comparingDouble(BusyDatabase::getRequestsPerSecond),
        comparingDouble(BusyDatabase::getBusyCores));
  }

  static <T> List<T> among(Collection<T> all, Comparator<T> byRequests, Comparator<T> byCpu) {
    return Stream.of(byRequests, byCpu)
        .flatMap(order -> all.stream().collect(Comparators.greatest(LISTED, order)).stream())
        .distinct()
        .toList();
  }
}
