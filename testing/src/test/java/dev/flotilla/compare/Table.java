package dev.flotilla.compare;

import dev.flotilla.compare.Meter.Measured;
import dev.flotilla.compare.Meter.Waits;

/** Prints one system's rows of the results. */
record Table(String system) {
  static void printHead() {
    System.out.printf(
        "%-11s %9s %-27s %7s %10s %8s %8s %8s%n",
        "system", "databases", "work", "clients", "a second", "CPU us", "p50 ms", "p99 ms");
  }

  void print(int databases, String work, int clients, Measured measured, Waits waits) {
    System.out.printf(
        "%-11s %9d %-27s %7d %10.0f %8.1f %8.2f %8.2f%n",
        system,
        databases,
        work,
        clients,
        measured.perSecond(),
        measured.cpuMicros(),
        waits.p50Millis(),
        waits.p99Millis());
  }
}
