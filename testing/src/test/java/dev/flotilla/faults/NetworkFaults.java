package dev.flotilla.faults;

import dev.flotilla.check.history.Fault.Scope;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Faults of the links between machines. Clients reach every edge throughout. */
final class NetworkFaults {
  private NetworkFaults() {}

  /** Cuts the machines off from all others: both ways, or only what they send, or are sent. */
  static void isolate(Stage stage, List<Machine> machines)
      throws IOException, InterruptedException {
    Switchboard network = stage.fleet().network();
    List<String> inside = names(machines);
    List<String> outside = names(stage.fleet().machines(other -> !machines.contains(other)));
    Scope scope = Stage.scopeOf(machines);
    switch (stage.random().nextInt(4)) {
      case 0 -> cut(stage, "mute " + inside, scope, machines, network.from(inside, outside));
      case 1 -> cut(stage, "deafen " + inside, scope, machines, network.from(outside, inside));
      default -> cut(stage, "isolate " + inside, scope, machines, network.between(inside, outside));
    }
  }

  /** The two sites still reach a third. */
  static void partSites(Stage stage) throws IOException, InterruptedException {
    List<Machine> one = stage.anySite();
    String site = stage.anyMachine(each -> !each.isCentral() && !one.contains(each)).entry().site();
    List<Machine> other = stage.fleet().machines(each -> each.entry().site().equals(site));
    List<Link> links = stage.fleet().network().between(names(one), names(other));
    cut(stage, "part " + one + " from " + other, Scope.SITES, one, links);
  }

  /** The site then gets the feed only from other sites. */
  static void partSiteFromCentre(Stage stage) throws IOException, InterruptedException {
    List<Machine> site = stage.anySite();
    List<Link> links = stage.fleet().network().between(names(site), centre(stage));
    cut(stage, "part " + site + " from the centre", Scope.CENTRE, List.of(), links);
  }

  /** A standby takes over, while the old sequencer still hears from the edges. */
  static void partSequencerFromStore(Stage stage) throws IOException, InterruptedException {
    Machine sequencer = stage.sequencer();
    List<Link> links =
        stage.fleet().network().between(List.of(sequencer.name()), List.of(Fleet.STORE));
    cut(stage, "part " + sequencer + " from the store", Scope.CENTRE, List.of(), links);
  }

  static void hangStore(Stage stage) throws IOException, InterruptedException {
    cut(stage, "hang the store", Scope.CENTRE, List.of(), storeLinks(stage));
  }

  static void slowStore(Stage stage) throws IOException, InterruptedException {
    int millis = stage.random().nextInt(50, 1_500);
    String description = "slow the store by " + millis + " ms";
    degrade(
        stage,
        description,
        Scope.CENTRE,
        List.of(),
        storeLinks(stage),
        link -> link.delayMillis,
        millis);
  }

  static void delay(Stage stage) throws IOException, InterruptedException {
    List<Machine> site = stage.anySite();
    int millis = stage.random().nextInt(20, 800);
    String description = "delay " + site + " by " + millis + " ms";
    degrade(
        stage,
        description,
        Scope.SITES,
        site,
        allLinks(stage, site),
        link -> link.delayMillis,
        millis);
  }

  static void loss(Stage stage) throws IOException, InterruptedException {
    List<Machine> site = stage.anySite();
    degrade(
        stage, "loss at " + site, Scope.SITES, site, allLinks(stage, site), link -> link.lossy, 1);
  }

  /** What was held back is then either lost, or delivered late. */
  private static void cut(
      Stage stage, String description, Scope scope, List<Machine> at, List<Link> links)
      throws IOException, InterruptedException {
    boolean loses = stage.random().nextBoolean();
    stage.window(
        description,
        scope,
        at,
        () -> {
          links.forEach(link -> link.cuts.incrementAndGet());
          stage.linger(1, 12);
          for (Link link : links) {
            if (loses) {
              link.reset();
            }
            link.cuts.decrementAndGet();
          }
        });
  }

  private static void degrade(
      Stage stage,
      String description,
      Scope scope,
      List<Machine> at,
      List<Link> links,
      Function<Link, AtomicInteger> dial,
      int amount)
      throws IOException, InterruptedException {
    stage.window(
        description,
        scope,
        at,
        () -> {
          links.forEach(link -> dial.apply(link).addAndGet(amount));
          stage.linger(3, 12);
          links.forEach(link -> dial.apply(link).addAndGet(-amount));
        });
  }

  static List<Link> allLinks(Stage stage, List<Machine> machines) {
    List<String> others = names(stage.fleet().machines(other -> !machines.contains(other)));
    return stage.fleet().network().between(names(machines), others);
  }

  private static List<Link> storeLinks(Stage stage) {
    return stage.fleet().network().between(centre(stage), List.of(Fleet.STORE));
  }

  private static List<String> centre(Stage stage) {
    return names(stage.fleet().machines(Machine::isCentral));
  }

  private static List<String> names(List<Machine> machines) {
    return machines.stream().map(Machine::name).toList();
  }
}
