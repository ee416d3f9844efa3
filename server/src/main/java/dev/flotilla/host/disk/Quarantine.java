package dev.flotilla.host.disk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.Suspect;
import io.micrometer.core.instrument.Tags;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The databases whose SQL has crashed a host. This node runs none of it until an operator says so,
 * or a client's retries would kill each replica in turn.
 *
 * <p>A node that is crashing tells the shard's members as its last act, and they tell all hosts.
 * The list is no part of any shard's state: a host that misses the news costs one more crash, and
 * no data.
 */
public final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
  private static final char SUSPECT = 's';

  private final NodeContext context;

  /** By the database's id. */
  private final Map<String, Suspect> suspects = new ConcurrentSkipListMap<>();

  public Quarantine(NodeContext context) {
    this.context = context;
  }

  public void start() {
    try (View.Scan scan =
        context.store().scanPrefix(Space.QUARANTINE, new Key().tag(SUSPECT).bytes())) {
      while (scan.next()) {
        Suspect suspect = Records.parse(Suspect.parser(), scan.value());
        suspects.put(suspect.getId(), suspect);
      }
    }
    context.network().listen(NodeCalls.QUARANTINE, (_, suspect) -> add(suspect));
    context.network().serve(NodeCalls.RELEASE, (_, suspect) -> release(suspect.getId()));
    context.metrics().gaugeMapSize("flotilla.quarantined", Tags.empty(), suspects);
  }

  /** For any thread. */
  public boolean holds(String id) {
    return !suspects.isEmpty() && suspects.containsKey(id);
  }

  /** Throws if the database's SQL may not run. For any thread. */
  public void check(String id) {
    refuseIfHeld("database", id);
  }

  /** Like {@link #check}, for the reduces of a job. */
  public void checkJob(String id) {
    refuseIfHeld("job", id);
  }

  private void refuseIfHeld(String kind, String id) {
    if (holds(id)) {
      throw Code.BLOCKED.because(
          "the "
              + kind
              + " is in quarantine, because its SQL crashed a host; its data is safe, and"
              + " the fleet's operator can release it");
    }
  }

  /** Throws if two of the account's databases are held, since it could go on with new ones. */
  public void checkAccount(long account) {
    if (suspects.size() > 1
        && account != 0
        && suspects.values().stream().filter(it -> it.getAccount() == account).count() > 1) {
      throw Code.BLOCKED.because(
          "the organization is in quarantine, because the SQL of two of its databases crashed a"
              + " host; its data is safe, and the fleet's operator can release them");
    }
  }

  public void describe(NodeStatus.Builder status) {
    status.addAllQuarantined(suspects.values());
  }

  private void add(Suspect suspect) {
    if (suspect.equals(suspects.get(suspect.getId()))) {
      return;
    }
    LOG.warn(
        "Database {} is in quarantine: its SQL crashed {}",
        suspect.getId(),
        suspect.getCrashedNode());
    suspects.put(suspect.getId(), suspect);
    save(new Batch().put(Space.QUARANTINE, key(suspect.getId()), suspect.toByteArray()));
  }

  private CompletableFuture<Empty> release(String id) {
    if (suspects.remove(id) == null) {
      return completedFuture(Empty.getDefaultInstance());
    }
    return save(new Batch().delete(Space.QUARANTINE, key(id)));
  }

  private CompletableFuture<Empty> save(Batch change) {
    context.store().write(change);
    return context.store().sync().thenApply(_ -> Empty.getDefaultInstance());
  }

  private static byte[] key(String id) {
    return new Key().tag(SUSPECT).text(id).bytes();
  }
}
