package dev.flotilla.raft.recovery;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.core.GivingUp;
import dev.flotilla.raft.core.Raft;
import dev.flotilla.raft.driver.Member;
import dev.flotilla.raft.log.HardState;
import dev.flotilla.raft.log.Terms;
import dev.flotilla.storage.Shelf;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.Stamp;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves the copies that replicas are {@link GivingUp}, one at a time, and tells the operator. */
public final class SetAside {
  private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** {@code discards} is the replica's count of them while it still had this copy. */
  private record Saved(String name, Stamp last, int discards) {}

  private record Setback(String cause, long retryNanos) {}

  private final NodeContext context;
  private final Shelf shelf;
  private final Map<Integer, Saved> unjudged = new HashMap<>();
  private final Map<Integer, Setback> setbacks = new TreeMap<>();
  private boolean isBusy;

  public SetAside(NodeContext context) {
    this.context = context;
    this.shelf = context.store().shelf();
  }

  public void tick(Member member) {
    if (!member.raft.givingUp.isAwaited()) {
      setbacks.remove(member.shard());
      dropIfNeedless(member.raft);
      return;
    }
    Setback setback = setbacks.get(member.shard());
    if (!isBusy && (setback == null || context.loop().nanoTime() - setback.retryNanos >= 0)) {
      save(member);
    }
  }

  public void describe(NodeStatus.Builder status) {
    setbacks.forEach((shard, setback) ->
        status.addStuck(
            "shard %s waits until its copy here is set aside, which failed: %s"
                .formatted(shard, setback.cause)));
    for (String name : shelf.names()) {
      status.addWarnings(
          "%s/%s in its data folder may have confirmed writes that the fleet lacks; get them with `flotilla shard salvage`, and then delete the file"
              .formatted(Shelf.FOLDER, name));
    }
  }

  private void save(Member member) {
    Raft raft = member.raft;
    Stamp last = Terms.stamp(raft.log.last(), raft.termIdAt(raft.log.last()));
    String name =
        "shard-%s-%s"
            .formatted(raft.shard, Hashing.farmHashFingerprint64().hashBytes(last.toByteArray()));
    Saved saved = new Saved(name, last, raft.discards());
    if (shelf.names().contains(name)) {
      raft.givingUp.onSaved(last.getPosition());
      return;
    }
    isBusy = true;
    new CopySaving(context, member, name)
        .run()
        .whenCompleteAsync(
            (_, failure) -> {
              isBusy = false;
              if (failure == null) {
                LOG.warn("This node's copy of shard {} is set aside as {}", raft.shard, name);
                unjudged.put(raft.shard, saved);
                raft.givingUp.onSaved(last.getPosition());
              } else {
                String cause = String.valueOf(Throwables.getRootCause(failure).getMessage());
                long retryNanos = context.loop().nanoTime() + RETRY.toNanos();
                setbacks.put(raft.shard, new Setback(cause, retryNanos));
              }
            },
            context.loop());
  }

  /** Only the state that has replaced a copy can show that the copy was merely behind. */
  private void dropIfNeedless(Raft raft) {
    Saved saved = unjudged.get(raft.shard);
    if (saved == null
        || isBusy
        || raft.discards() == saved.discards
        || raft.condition() != Condition.SOUND) {
      return;
    }
    unjudged.remove(raft.shard);
    if (hasApplied(raft, saved.last)) {
      LOG.info("Shard {} has all that {} had, which is deleted", raft.shard, saved.name);
      isBusy = true;
      CopySaving.offload(context, () -> shelf.delete(saved.name))
          .whenComplete((_, _) -> isBusy = false);
    }
  }

  /** A restore makes the indexes leap to its era's, which hides where the backup had ended. */
  private static boolean hasApplied(Raft raft, Stamp entry) {
    long index = entry.getPosition().getIndex();
    return entry.getTermId() != Terms.NO_ID
        && index <= raft.log.applied()
        && HardState.era(index) == HardState.era(raft.log.applied())
        && raft.log.termIdAt(index) == entry.getTermId();
  }
}
