package dev.flotilla.control.placement;

import static java.util.Objects.requireNonNull;

import dev.flotilla.catalog.AccountMap;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.OrderReceiver.Validity;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.control.RehomeRegion;
import dev.flotilla.wire.control.Rehomed;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the shards and the pinned groups of a lost region to another, on an operator's order.
 *
 * <p>Each shard gets its new members and a new era in one entry, so the old members may never serve
 * it again. That entry opens an override. {@link Overrides} finishes it from a copy that was
 * outside the region, and a shard with no such copy waits to be restored from the backup.
 */
public final class LostRegions {
  private static final Logger LOG = LoggerFactory.getLogger(LostRegions.class);

  private final Epoch epoch;
  private final Sequencer sequencer;
  private final HostReports hostReports;
  private final Relocations relocations;
  private final Pins pins;

  LostRegions(
      Epoch epoch,
      Sequencer sequencer,
      HostReports hostReports,
      Relocations relocations,
      Pins pins) {
    this.epoch = epoch;
    this.sequencer = sequencer;
    this.hostReports = hostReports;
    this.relocations = relocations;
    this.pins = pins;
  }

  /** The answer also names the shards that an earlier order has left unfinished. */
  public CompletableFuture<Rehomed> rehome(RehomeRegion order, Validity validity) {
    validity.check();
    OverrideSteps steps = new OverrideSteps(epoch.context);
    List<CompletableFuture<Copies>> surveys =
        epoch.log.map().placements().stream()
            .filter(shard -> Shards.needsRegion(shard, order.getRegion(), epoch.context.topology()))
            .map(steps::survey)
            .toList();
    return epoch
        .inOffice(CompletableFuture.allOf(Futures.all(surveys), hostReports.take()))
        .thenCompose(_ -> {
          validity.check();
          return epoch.inOffice(
              decide(order, surveys.stream().map(CompletableFuture::join).toList()));
        })
        .thenCompose(_ -> epoch.inOffice(sequencer.publisher().announce()))
        .thenApply(_ -> unfinished(order.getRegion()));
  }

  private CompletableFuture<Void> decide(RehomeRegion order, List<Copies> lost) {
    sequencer.checkAvailable();
    if (!lost.stream().allMatch(copies -> relocations.isLatest(copies.placement()))) {
      throw Code.UNAVAILABLE.because("a shard was just being placed, so nothing was changed");
    }
    Rehoming plan = new Rehoming(epoch.context.topology(), order, heirs(order));
    lost.forEach(copies -> checkOthersAnswer(copies, order.getRegion()));
    epoch.log.map().placements().forEach(it -> plan.count(it, hostReports.weight(it.getShard())));
    LOG.warn("Moving {} shards from {} to {}", lost.size(), order.getRegion(), order.getTo());
    repin(order, plan);
    List<CompletableFuture<?>> published = new ArrayList<>();
    for (Copies copies : lost) {
      long weight = hostReports.weight(copies.placement().getShard());
      published.add(
          relocations.publish(plan.place(copies, weight, epoch.context.loop().wallMillis())));
    }
    return Futures.all(published);
  }

  /** The hosts that take the lost ones' places. */
  private List<Node> heirs(RehomeRegion order) {
    Topology topology = epoch.context.topology();
    for (Node host : topology.with(Role.HOST)) {
      if (host.region().equals(order.getRegion()) && hostReports.isPresent(host.name())) {
        throw Code.CONFLICT.because(
            "%s still answers, so the region %s is not lost; stop its hosts first"
                .formatted(host.name(), order.getRegion()));
      }
    }
    List<Node> heirs =
        topology.active(Role.HOST).stream()
            .filter(host -> host.region().equals(order.getTo()) && hostReports.hasRoom(host.name()))
            .toList();
    if (heirs.size() < Shards.MEMBERS) {
      throw Code.CONFLICT.because(
          "the region %s has %s hosts that answer and have room, and a shard needs %s"
              .formatted(order.getTo(), heirs.size(), Shards.MEMBERS));
    }
    return heirs;
  }

  /** The operator has given up the region's copies, and no others. */
  private void checkOthersAnswer(Copies copies, String region) {
    for (String node : copies.missing(Shards.holders(copies.placement()))) {
      if (!epoch.context.topology().node(node).region().equals(region)) {
        throw Code.CONFLICT.because(
            "%s may have a copy of shard %s; start it, with an empty folder if its disk is lost"
                .formatted(node, copies.placement().getShard()));
      }
    }
  }

  /** Nothing waits for these entries to settle, since their ledger shards may be among the lost. */
  private void repin(RehomeRegion order, Rehoming plan) {
    AccountMap accounts = epoch.log.map().accounts();
    for (Group group : accounts.pinnedGroups()) {
      String site = plan.siteFor(group.getLocation());
      if (!site.equals(group.getLocation())) {
        Entry latest = accounts.groupEntry(group.getAccount(), group.getName());
        Entry owner = requireNonNull(accounts.account(group.getAccount()));
        sequencer.append(
            Sequencer.replacing(latest)
                .setShard(owner.getAccount().getLedgerShard())
                .setGroupCreated(group.toBuilder().setLocation(site)));
      }
    }
    for (Account account : accounts.pinnedAccounts()) {
      if (account.getRegion().equals(order.getRegion())) {
        sequencer.append(
            Sequencer.replacing(accounts.account(account.getId()))
                .setShard(account.getLedgerShard())
                .setAccount(account.toBuilder().setRegion(order.getTo())));
      }
    }
    pins.onLifted();
  }

  private Rehomed unfinished(String region) {
    Rehomed.Builder shards = Rehomed.newBuilder();
    for (Placement shard : epoch.log.map().placements()) {
      if (shard.getPending().getLostRegion().equals(region)) {
        shards.addEmptyShards(shard.getShard());
      }
    }
    return shards.build();
  }
}
