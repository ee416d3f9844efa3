package dev.flotilla.host.region;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.wire.host.OutpostRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Times the last leases of one shard's outposts. Followers do so too, once the log says that an
 * outpost is silent. So a change of leader does not make the writes wait all over again.
 */
public final class LastLeases {
  private final NodeContext context;
  private final Supplier<List<String>> voters;
  private final Supplier<List<OutpostRecord>> recorded;
  private final Map<OutpostRecord, CompletableFuture<Void>> ends = new HashMap<>();

  /** {@code recorded} gives the outposts that the shard's log names. */
  public LastLeases(
      NodeContext context, Supplier<List<String>> voters, Supplier<List<OutpostRecord>> recorded) {
    this.context = context;
    this.voters = voters;
    this.recorded = recorded;
  }

  /** Call it only once the outpost can get no new lease. */
  public CompletableFuture<Void> outwait(OutpostRecord outpost) {
    ends.keySet().retainAll(Set.copyOf(recorded.get()));
    CompletableFuture<Void> end = new CompletableFuture<>();
    CompletableFuture<Void> earlier = ends.putIfAbsent(outpost, end);
    if (earlier != null) {
      return earlier;
    }
    LeaseWait.outwait(context, voters, () -> ends.containsKey(outpost))
        .thenRun(() -> end.complete(null));
    return end;
  }

  public void close() {
    ends.clear();
  }
}
