package dev.flotilla.raft.core;

import dev.flotilla.raft.log.Entry;
import dev.flotilla.raft.log.Log;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.raft.Append;
import dev.flotilla.wire.raft.AppendReply;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.DiskRoom;
import dev.flotilla.wire.raft.HeartbeatReply;
import dev.flotilla.wire.raft.Position;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's dealings with one follower. Entries are sent without waiting, up to a window. A
 * rejection starts a new stream from where the logs may meet, and replies to older streams are
 * dropped, so a late acknowledgement never revives what the follower has since lost.
 */
public final class Progress {
  /** After this long without a reply to an append, the leader asks where the follower stands. */
  private static final int QUIET_TICKS = 2;

  /** A voter that is silent for this long loses its vote. It outlasts a restart of the process. */
  private static final int AWAY_TICKS = 150;

  /** A follower that stores nothing for this long is not catching up, though it may answer. */
  private static final int STALL_TICKS = 50;

  /** Distance or a slow disk may keep a follower this far behind the commits, and it keeps up. */
  private static final int LAG_TICKS = 10;

  /** A successor must reach the end of the log before the hand-over is given up. */
  private static final int SUCCESSOR_LAG_TICKS = Timing.HANDOVER_TICKS - 1;

  /** Lost packets can make a sound follower seem unfit for this many round trips. */
  private static final long LAPSE_ROUND_TRIPS = 10;

  /** A follower that keeps up may lack this much, and always gets it: it may hold deletes. */
  private static final int USUAL_LAG_SEGMENTS = 2;

  /** The wait for room on a follower's disk, before each try of a snapshot. */
  private static final int ROOM_TICKS = 30;

  /** Room that is lacking for less than this may only have been taken by a compaction. */
  private static final int LONG_REFUSAL_TICKS = 150;

  private record Flight(long lastIndex, int bytes, LinkQueue.Place place) {}

  final RoundTrip roundTrip = new RoundTrip();
  final LinkQueue link;

  private final Raft raft;
  private final Log log;
  private final String follower;
  private final Deque<Flight> flights = new ArrayDeque<>();
  private final Comeback comeback = new Comeback();
  private long flightBytes;
  private long stream;

  /** The follower has the leader's entries up to here, on disk. */
  private long match;

  /** Like {@link #match}, but only as far as it had a state when it said so. */
  private long matchWithState;

  /** The follower has said that it has entries up to here, if only in memory. */
  private long received;

  private long next;
  private long round;
  private boolean wantsSnapshot;
  private boolean isKnownSound;
  private int silentTicks;
  private int quietTicks;
  private int unheardTicks;

  /** For how many heartbeats in a row the follower has kept up. */
  private int fitTicks;

  /** At the last heartbeat it was willing to lead, and close enough behind. */
  private boolean isWilling;

  /** For how many heartbeats it has been fit to lead, since its last long lapse. */
  private int steadyTicks;

  private int strainedTicks;

  /** The heartbeats at which it was clearly better off than a starved leader, less the others. */
  private int reliefTicks;

  /** Since it was last fit to lead. */
  private int lapseTicks;

  private int unfitTicks;
  private int stalledTicks;

  /** For how many heartbeats in a row its log has begun after the backup's end. */
  private int pastBackupTicks;

  /** Until the follower has said, its copy may have come from the leader. */
  private List<String> sources;

  /** Since the follower last kept up. */
  private int behindTicks = Timing.SILENCE_TICKS;

  /** The commit index at each of the last ticks, the latest first. */
  private final long[] earlierCommits = new long[LAG_TICKS + 1];

  /** Null unless its disk is short of room. */
  private @Nullable DiskRoom room;

  /** Whether nothing can be committed without it. Until the leader has counted, that may be. */
  private boolean isNeeded = true;

  private int heldBackTicks;

  /** Since it last had no room for a snapshot. */
  private int refusedTicks = 2 * ROOM_TICKS;

  /** For how long it has refused one snapshot after the other. */
  private int refusingTicks;

  Progress(Raft raft, String follower) {
    this.raft = raft;
    this.log = raft.log;
    this.follower = follower;
    this.link = raft.node.pacing().linkTo(follower);
    // A node can be removed and added again within one term.
    this.stream = raft.node.random().nextInt(Integer.MAX_VALUE);
    this.next = log.lastIndex() + 1;
    Arrays.fill(earlierCommits, log.commit());
    this.sources = raft.lineage().nodes().asList();
  }

  public String follower() {
    return follower;
  }

  long match() {
    return match;
  }

  /**
   * The follower's copy is whole up to here: it has the entries, and a sound state to apply them
   * to.
   */
  long wholeMatch() {
    return isKnownSound ? matchWithState : 0;
  }

  /** Whether it has a sound state, and keeps up, so that no snapshot is about to replace that. */
  boolean keepsState() {
    return fitTicks > 0 && wholeMatch() >= log.base().getIndex();
  }

  public long roundTripNanos() {
    return roundTrip.nanos();
  }

  /** The latest that the follower has answered. */
  long round() {
    return round;
  }

  void onConfirmed(long answered) {
    roundTrip.onAnswered(answered, raft.now());
    onAck(answered);
  }

  /** Unlike a heartbeat's reply, an ack is not timed. */
  void onAck(long answered) {
    round = Math.max(round, answered);
    unheardTicks = 0;
  }

  int silentTicks() {
    return silentTicks;
  }

  /** A follower whose disk hangs is silent, but within reach: it still confirms rounds. */
  boolean isWithinReach() {
    return !isSilent() || unheardTicks <= Timing.SILENCE_TICKS;
  }

  /** The time for which the whole group stands still does not count towards being away. */
  void excuse() {
    silentTicks = Math.min(silentTicks, Timing.STUCK_TICKS + 1);
  }

  boolean isSilent() {
    return silentTicks > Timing.SILENCE_TICKS;
  }

  boolean isAway() {
    return silentTicks > AWAY_TICKS;
  }

  public int fitTicks() {
    return fitTicks;
  }

  int fitToLeadTicks() {
    return isFitToLead() ? steadyTicks : 0;
  }

  int reliefTicks() {
    return reliefTicks;
  }

  private boolean isFitToLead() {
    return fitTicks > 0 && isWilling;
  }

  boolean isLongUnfit() {
    return unfitTicks > Timing.SILENCE_TICKS;
  }

  DamageSources lineage() {
    return DamageSources.of(follower, sources);
  }

  /** Whether commits would wait for it if another member stopped. */
  boolean isBehind() {
    return behindTicks >= Timing.SILENCE_TICKS;
  }

  public boolean needsSnapshot() {
    return !isSilent() && (wantsSnapshot || isBehindLog());
  }

  boolean hasJustRefusedSnapshot() {
    return refusedTicks <= ROOM_TICKS;
  }

  boolean isLongHeldBack() {
    return heldBackTicks > ROOM_TICKS;
  }

  public void onNoRoomForSnapshot() {
    refusedTicks = 0;
  }

  /**
   * A follower that only waits for its snapshot is held back too, and has reported no lack of room.
   */
  boolean waitsForRoom() {
    return (room != null && isHeldBack()) || isRefusing();
  }

  /** Whether neither the log nor a snapshot has fitted on its disk for a while. */
  public boolean lacksRoom() {
    return refusingTicks > LONG_REFUSAL_TICKS;
  }

  private boolean isRefusing() {
    return refusedTicks < 2 * ROOM_TICKS;
  }

  /** Whether it would be sent the entries after {@code index}, and not be held back. */
  public boolean takesLogAfter(long index) {
    int segments = log.segmentsAfter(index);
    return room == null || segments <= USUAL_LAG_SEGMENTS || fits(segments, room);
  }

  void setNeeded(boolean now) {
    isNeeded = now;
  }

  /**
   * Whether it gets no entries, because they would fill its disk. The limits on growth do not see
   * to that, since they leave out a host that is down or has no vote.
   */
  private boolean isHeldBack() {
    if (room == null && !wantsSnapshot) {
      return false;
    }
    int missed = log.segmentsAfter(next - 1) - log.segmentsAfter(log.commit());
    boolean lags = missed > USUAL_LAG_SEGMENTS;
    if (wantsSnapshot && !isNeeded && raft.condition() == Condition.SOUND) {
      // It cannot apply them, so they would pile up in the room that the snapshot needs.
      return lags || room != null;
    }
    if (room == null || !lags) {
      return false;
    }
    return isNeeded
        ? diskBytes(missed) > room.getFreeBytes() && spareBytes(room, DiskUse.ESSENTIAL) < 0
        : !fits(missed, room);
  }

  private boolean fits(int segments, DiskRoom room) {
    return diskBytes(segments) <= spareBytes(room, DiskUse.ORDINARY);
  }

  private static long spareBytes(DiskRoom room, DiskUse use) {
    return use.spareBytes(room.getFreeBytes(), room.getReserveBytes());
  }

  /** An entry takes room twice, in the log and in the state. */
  private long diskBytes(int segments) {
    return 2L * segments * raft.node.tuning().segmentBytes();
  }

  /** The index after which the log should be kept for this follower, if it is worth keeping. */
  long keepAfter() {
    long needed = Math.max(match, log.base().getIndex());
    boolean isAbsent = isSilent() || stalledTicks > STALL_TICKS;
    int allowed = isAbsent ? raft.absentSegments() : raft.node.tuning().catchUpSegments();
    return log.segmentsAfter(needed) <= allowed ? needed : Long.MAX_VALUE;
  }

  void tick() {
    System.arraycopy(earlierCommits, 0, earlierCommits, 1, LAG_TICKS);
    earlierCommits[0] = log.commit();
    quietTicks++;
    unheardTicks++;
    stalledTicks = match == log.lastIndex() ? 0 : stalledTicks + 1;
    behindTicks = Math.min(behindTicks + 1, Timing.SILENCE_TICKS);
    if (++silentTicks > Timing.HANDOVER_TICKS) {
      fitTicks = 0;
    }
    unfitTicks++;
    lapseTicks = isFitToLead() ? 0 : lapseTicks + 1;
    if (lapseTicks > Timing.ticksOf(LAPSE_ROUND_TRIPS * roundTrip.millis())) {
      steadyTicks = 0;
    }
    heldBackTicks = !isSilent() && isHeldBack() ? heldBackTicks + 1 : 0;
    refusedTicks = Math.min(refusedTicks + 1, 2 * ROOM_TICKS);
    refusingTicks = isRefusing() ? refusingTicks + 1 : 0;
    followComeback();
  }

  private void followComeback() {
    if (isSilent() || isBehindLog()) {
      comeback.onAway(log.lastIndex());
    } else {
      comeback.tick(received, log.lastIndex());
    }
    if (comeback.isUnderWay() && !isBehindLog()) {
      link.onComeback(raft.now());
    }
  }

  /** Sends one message of entries. Call it only if it {@link #canSendMore}. */
  void replicate(boolean isUnhurried) {
    List<Entry> entries = log.read(next, log.lastIndex(), raft.node.tuning().appendBytes());
    send(entries, isUnhurried);
    int bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.weight();
    }
    if (flights.isEmpty()) {
      quietTicks = 0;
    }
    next += entries.size();
    flights.add(new Flight(next - 1, bytes, link.onSent(bytes, raft.now())));
    flightBytes += bytes;
  }

  /** Whether it helps this follower if large entries wait for its link. */
  boolean isTakingLog() {
    boolean awaitsDisk =
        flightBytes >= raft.node.tuning().windowBytes() && received >= flights.getLast().lastIndex;
    return silentTicks <= Timing.ELECTION_TICKS && !awaitsDisk && !isBehindLog() && !isHeldBack();
  }

  boolean canSendMore() {
    return next <= log.lastIndex()
        && !isBehindLog()
        && flightBytes < raft.node.tuning().windowBytes()
        && !isHeldBack();
  }

  void onAppendReply(AppendReply reply, boolean isStateless) {
    silentTicks = 0;
    if (reply.getStream() != stream) {
      return;
    }
    quietTicks = 0;
    if (reply.hasRetryFrom()) {
      restartAfter(log.lastPossibleMatch(reply.getRetryFrom()).getIndex());
      return;
    }
    if (reply.getMatched() > match) {
      match = reply.getMatched();
      onStored();
    }
    matchWithState = isStateless ? 0 : Math.max(matchWithState, reply.getMatched());
    if (isKnownSound && match == log.lastIndex()) {
      behindTicks = 0;
    }
    onReceived(match);
    while (!flights.isEmpty() && flights.getFirst().lastIndex <= match) {
      flightBytes -= flights.removeFirst().bytes;
    }
  }

  private void onReceived(long index) {
    received = Math.max(received, Math.min(index, next - 1));
    for (Flight flight : flights) {
      if (flight.lastIndex > index) {
        break;
      }
      link.onReceived(flight.place, raft.now(), roundTrip.latestNanos());
    }
  }

  /** The follower has got further, with entries or with a snapshot. */
  public void onStored() {
    stalledTicks = 0;
  }

  /**
   * The backup goes on after {@code backupEnd}, so the next leader must have the log from there.
   */
  void onHeartbeatReply(HeartbeatReply reply, long backupEnd) {
    silentTicks = 0;
    onConfirmed(reply.getRound());
    onReceived(reply.getLastIndex());
    wantsSnapshot = reply.getWantsSnapshot();
    isKnownSound = !wantsSnapshot;
    sources = reply.getSourcesList();
    room = reply.hasRoom() ? reply.getRoom() : null;
    boolean keepsUp = match > 0 && match >= earlierCommits[LAG_TICKS];
    boolean isFit = (reply.getFit() || reply.getReluctant()) && keepsUp;
    boolean isClose = match >= earlierCommits[SUCCESSOR_LAG_TICKS];
    isWilling = reply.getFit() && isClose;
    unfitTicks = isFit ? 0 : unfitTicks;
    pastBackupTicks = reply.getBaseIndex() > backupEnd ? pastBackupTicks + 1 : 0;
    boolean awaitsBackup = pastBackupTicks > 0 && pastBackupTicks < Timing.BACKUP_TICKS;
    fitTicks = isFit && !awaitsBackup ? fitTicks + 1 : 0;
    steadyTicks += isFitToLead() && !isSpared(reply) ? 1 : 0;
    int relief =
        raft.starvation.isRelievedBy(reply, raft.strainMillis)
            ? Starvation.urgency(raft.strainMillis)
            : -1;
    reliefTicks = Math.clamp(reliefTicks + relief, 0, Timing.STABLE_TICKS);
    if (keepsUp || wantsSnapshot) {
      behindTicks = wantsSnapshot ? Timing.SILENCE_TICKS : 0;
    }
    long known = wantsSnapshot ? match : matchWithState;
    if (quietTicks >= QUIET_TICKS && Math.min(known, reply.getLastIndex()) < log.lastIndex()) {
      ask();
    }
  }

  /**
   * Whether to delay handing the lead to this follower, because its queries wait longer than ours.
   * A cold leader has nothing to spare it, and one that must go needs only its first tick.
   */
  private boolean isSpared(HeartbeatReply reply) {
    return steadyTicks >= Timing.COLD_STABLE_TICKS
        && reply.getStrainMillis() > raft.strainMillis
        && ++strainedTicks % Timing.STRAINED_TICKS != 0;
  }

  /** Forgets what the follower has acknowledged, and finds out anew. */
  void forget() {
    match = 0;
    behindTicks = Timing.SILENCE_TICKS;
    fitTicks = 0;
    steadyTicks = 0;
    heldBackTicks = 0;
    wantsSnapshot = false;
    isKnownSound = false;
    restartAfter(log.lastIndex());
    ask();
  }

  /** The reply to an empty append makes up for any that were lost, in either direction. */
  private void ask() {
    quietTicks = 0;
    if (!isBehindLog()) {
      send(List.of(), /* isUnhurried= */ false);
    }
  }

  boolean isBehindLog() {
    return next <= log.base().getIndex();
  }

  private void restartAfter(long index) {
    if (index < earlierCommits[LAG_TICKS]) {
      comeback.onAway(log.lastIndex());
    }
    stream++;
    match = Math.min(match, index);
    matchWithState = Math.min(matchWithState, match);
    next = index + 1;
    received = match;
    flights.forEach(flight -> link.forget(flight.place, raft.now()));
    flights.clear();
    flightBytes = 0;
  }

  private void send(List<Entry> entries, boolean isUnhurried) {
    Position previous = log.positionAt(next - 1);
    Append.Builder append =
        Append.newBuilder()
            .setStream(stream)
            .setUnhurried(isUnhurried)
            .setPrevious(previous)
            .setPreviousTermId(raft.termIdAt(previous))
            .setCommit(log.commit());
    entries.forEach(entry -> append.addEntries(entry.bytes));
    raft.send(follower, raft.message().setAppend(append));
  }

  /** Being less full is not enough, since the leader's spills would follow the lead. */
  boolean hasRoom() {
    return room == null;
  }

  boolean hasAboutAsMuchRoom() {
    Store.Room own = log.room();
    return room == null
        || (!own.allows(DiskUse.OPTIONAL)
            && own.freeBytes() - room.getFreeBytes() <= room.getReserveBytes() / 4);
  }
}
