package dev.flotilla.host.read;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.OwnClock;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Watermark;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.order.Moment;
import dev.flotilla.wire.read.Heard;
import dev.flotilla.wire.read.Inquiry;
import dev.flotilla.wire.read.Notice;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This host's part in one outpost. All of an outpost's hosts but one hear of each commit before it
 * enters the log. So any two know of them all, and a read asks a second host in place of the far
 * leader.
 *
 * <p>Both must have a lease, so one clock that stands still cannot keep a dropped outpost serving.
 */
final class OutpostCopy extends Copy {
  /** A miss costs a read the whole way to its leader, so the first 8 MiB are fetched at once. */
  private static final int EAGER_PAGES = 2_048;

  /** By then the leader would have answered the reads itself. */
  private static final Duration TIMEOUT = Duration.ofMillis(200);

  final long outpost;

  /** A lease that was given to an earlier copy, or process, is none of this one's. */
  private final OwnClock clock;

  private final Watermark announced = new Watermark(0);
  private Notice notice = Notice.getDefaultInstance();
  private boolean isWithdrawn;

  OutpostCopy(Node node, Route route, long outpost) {
    super(node, route, EAGER_PAGES);
    this.outpost = outpost;
    this.clock = new OwnClock(node.context());
  }

  /** Gives the moment from which a later lease may run. */
  Moment take(Notice next) {
    if (next.getNumber() > notice.getNumber()) {
      keep();
      notice = next.toBuilder().clearUpdate().build();
      apply(
          next.getUpdate(),
          new HiddenPages(next.getHidesAll(), Set.copyOf(next.getHiddenPagesList())));
      announced.raise(next.getAnnounced());
    }
    return clock.now();
  }

  void withdraw() {
    isWithdrawn = true;
    hide();
  }

  boolean isWithdrawn() {
    return isWithdrawn;
  }

  /** Null unless the lease is running. */
  @Nullable Heard heard() {
    return hasLease() ? Heard.newBuilder().setAnnounced(announced.level()).build() : null;
  }

  @Override
  public void pass(Consumer<Boolean> next) {
    if (!hasLease() || era > notice.getEra()) {
      next.accept(false);
      return;
    }
    fetchMissedPages();
    CompletableFuture<Void> upToDate =
        askOthers().thenCompose(heard -> announced.reaching(heard.getAnnounced()));
    Futures.on(
        loop,
        Futures.within(
            loop, TIMEOUT, upToDate, () -> Code.UNAVAILABLE.because("this host is behind")),
        _ -> next.accept(true),
        _ -> next.accept(false));
  }

  /** The first answer will do, so a host that is lost or paused costs no time. */
  private CompletableFuture<Heard> askOthers() {
    Inquiry inquiry = Inquiry.newBuilder().setRoute(route).setOutpost(outpost).build();
    NodeContext context = node.context();
    CompletableFuture<Heard> first = new CompletableFuture<>();
    Futures.gather(
            notice.getHostsList().stream().filter(host -> !host.equals(context.name())).toList(),
            host ->
                context
                    .network()
                    .call(host, ReadCalls.INQUIRE, inquiry, TIMEOUT)
                    .thenApply(first::complete))
        .thenRun(() ->
            first.completeExceptionally(Code.UNAVAILABLE.because("no other host has a lease")));
    return first;
  }

  private boolean hasLease() {
    Moment start = notice.getLeaseStart();
    return !isWithdrawn
        && clock.owns(start)
        && clock.nanos() - start.getNanos() < ReadCalls.LEASE.toNanos();
  }
}
