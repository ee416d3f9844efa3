package dev.flotilla.sim.fleet.judge;

import static dev.flotilla.sim.fleet.judge.Check.SOUND_SHARDS_GO_ON;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.StoredReplica;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.RaftMessage;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Knows from every message and disk write which shards have forked, which Raft rules out while no
 * quorum goes back. A replica of any other shard must never halt.
 */
public final class Histories {
  /** What is known of one shard. */
  private static final class History {
    final Map<Long, Long> idsByTerm = new HashMap<>();

    /** The terms that have been applied anywhere, by the index of their first entry. */
    final Map<Long, Long> appliedTerms = new HashMap<>();

    long applied;
  }

  private final Map<Integer, History> shards = new HashMap<>();
  private final Set<Integer> forked = new HashSet<>();

  public Histories(World world) {
    world.network().observe(this::onMessage);
    world.machines().forEach(machine -> machine.disk().observe(this::onWrite));
  }

  /** Call it once each shard has one history again. */
  public void forgetForks() {
    shards.clear();
    forked.clear();
  }

  private void onMessage(Message message) {
    if (message.body() instanceof Envelope envelope) {
      for (RaftMessage each : envelope.getMessagesList()) {
        long index = each.getAppend().getPrevious().getIndex();
        for (ByteString bytes : each.getAppend().getEntriesList()) {
          LogEntry entry = Records.parse(LogEntry.parser(), bytes);
          index++;
          if (entry.hasOpening()) {
            onOpening(each.getShard(), entry.getTerm(), index, entry.getOpening().getId());
          }
        }
      }
    }
  }

  private void onWrite(Batch batch) {
    StoredReplica.appliedBy(batch)
        .ifPresent(entry -> {
          History history = history(entry.shard());
          StoredReplica.openingIn(batch, entry)
              .ifPresent(opening -> {
                long term = opening.getPosition().getTerm();
                onOpening(entry.shard(), term, entry.index(), opening.getTermId());
                Long earlier = history.appliedTerms.put(entry.index(), term);
                if (entry.index() <= history.applied
                    ? !Long.valueOf(term).equals(earlier)
                    : term < Collections.max(history.appliedTerms.values())) {
                  forked.add(entry.shard());
                }
              });
          history.applied = Math.max(history.applied, entry.index());
        });
    StoredReplica.haltedBy(batch)
        .forEach(
            shard -> SOUND_SHARDS_GO_ON.require(forked.contains(shard), "shard %s halts", shard));
  }

  /** A term has had two leaders, or a leader lacks a committed entry. */
  private void onOpening(int shard, long term, long index, long id) {
    History history = history(shard);
    Long first = history.idsByTerm.putIfAbsent(term, id);
    if (first == null ? index <= history.applied : first != id) {
      forked.add(shard);
    }
  }

  private History history(int shard) {
    return shards.computeIfAbsent(shard, _ -> new History());
  }
}
