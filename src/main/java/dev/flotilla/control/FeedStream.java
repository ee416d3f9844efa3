package dev.flotilla.control;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.FeedCalls;
import dev.flotilla.catalog.Positions;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Appended;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Standing;
import java.time.Duration;
import java.util.List;

/** The sequencer's pipeline of entries to one routing replica. */
final class FeedStream {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_ENTRIES = 500;

  /** Enough that an entry seldom waits for an answer from a distant site before it leaves. */
  private static final int MAX_IN_FLIGHT = 16;

  private final Term term;
  private final CatalogLog log;
  private final String replica;
  private final Runnable onProgress;

  private long stored;
  private long round;
  private long sent;
  private long sentRound;
  private long held;
  private long confirmedRound;
  private int inFlight;

  /** Counts rewinds, so that refusals of what was sent before one do not cause another. */
  private int generation;

  /** While false, only heartbeats are sent. */
  private boolean flowing = true;

  private boolean answering = true;
  private boolean copying;

  FeedStream(Term term, String replica, long stored, Runnable onProgress) {
    this.term = term;
    this.log = term.log;
    this.replica = replica;
    this.onProgress = onProgress;
    this.stored = stored;
    this.sent = stored;
  }

  /** The last entry that is on the disk of the replica, as it said while it counted. */
  long held() {
    return held;
  }

  long confirmedRound() {
    return confirmedRound;
  }

  boolean isAnswering() {
    return answering;
  }

  void advance(long stored, long round) {
    this.stored = stored;
    this.round = round;
    pump();
  }

  void heartbeat() {
    if (inFlight == 0) {
      send(0);
    }
  }

  private void pump() {
    while (flowing && inFlight < MAX_IN_FLIGHT && (sent < stored || sentRound < round)) {
      send(MAX_ENTRIES);
    }
  }

  private void send(int limit) {
    long published = log.published().getSequence();
    Append.Builder append = Append.newBuilder().setEpoch(term.epoch).setPublished(published);
    Position previous = Positions.isPast(log.horizon(), sent) ? log.position(sent) : null;
    if (previous == null || copying) {
      append.setTooFarBehind(true);
      flowing = false;
    } else {
      List<Entry> entries = log.entries(sent, stored, limit);
      append.setPrevious(previous).addAllEntries(entries);
      sent += entries.size();
      if (entries.size() == MAX_ENTRIES) {
        term.trimmer.hold();
      }
    }
    sentRound = round;
    inFlight++;
    Sent message = new Sent(sent, round, generation);
    term.after(
        term.context.network().call(replica, FeedCalls.APPEND, append.build(), TIMEOUT),
        appended -> onAnswer(message, appended),
        _ -> onSilence());
  }

  private record Sent(long through, long round, int generation) {}

  private void onAnswer(Sent message, Appended appended) {
    inFlight--;
    Standing standing = appended.getStanding();
    if (standing.getPromised() > term.epoch) {
      term.end(Code.NOT_LEADER.because(replica + " has promised a later epoch"));
      return;
    }
    answering = standing.getCounts();
    copying = !standing.getWhole();
    if (appended.getAccepted()) {
      flowing = true;
    } else if (message.generation() == generation) {
      generation++;
      sent = Math.min(standing.getPublished(), stored);
      flowing = !copying && Positions.isPast(log.horizon(), sent);
    }
    if (standing.getCounts()) {
      held = Math.max(held, appended.getAccepted() ? message.through() : 0);
      confirmedRound = Math.max(confirmedRound, message.round());
      onProgress.run();
    }
    pump();
  }

  /** The next heartbeat finds out what the replica has missed. */
  private void onSilence() {
    inFlight--;
    answering = false;
    flowing = false;
    sent = stored;
  }
}
