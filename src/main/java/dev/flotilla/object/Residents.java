package dev.flotilla.object;

import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.pages.PageReader;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.FairShares;
import dev.flotilla.session.Session;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.pages.Revision;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the objects that are awake on a node share, and the budget that puts them to sleep. It
 * belongs to the loop.
 *
 * <p>A fifth of the memory caches pages. Objects and idle streams share the rest: past it, the
 * object that has been quiet for longest sleeps. Streams that clients abandon would crowd out every
 * object, so past half of it the account that has most loses its oldest idle stream early.
 */
public final class Residents {
  /** A large request counts as several, so this bounds their bytes too. */
  private static final int MAX_REQUESTS = 8_192;

  /** An object's heap, without its connections. */
  private static final long OBJECT_BYTES = 2_048;

  final NodeContext context;
  final Session.Factory sessions;
  final Workers workers;
  final PageCache cache;

  /** The pages of all commits that are not yet stored. */
  final AtomicLong backlogBytes = new AtomicLong();

  private final long budgetBytes;
  private final Counter woken;
  private final FairShares requests = new FairShares();

  private final Watchdog watchdog;

  /** Longest idle first. A quiet object has no request and no stream. */
  private final SequencedSet<DatabaseObject> quiet = new LinkedHashSet<>();

  private final StreamShares idleStreams = new StreamShares();

  private int awake;
  private long objectBytes;
  private long streamBytes;
  private boolean evictionDue;

  public Residents(
      NodeContext context, Session.Factory sessions, Workers workers, long memoryBytes) {
    this.context = context;
    this.sessions = sessions;
    this.workers = workers;
    this.watchdog = new Watchdog(context, workers);
    this.cache = new PageCache(memoryBytes / 5);
    this.budgetBytes = memoryBytes - memoryBytes / 5;

    MeterRegistry metrics = context.metrics();
    this.woken = metrics.counter("flotilla.objects.woken");
    metrics.gauge("flotilla.objects.awake", this, it -> it.awake);
    metrics.gauge("flotilla.objects.requests", requests, FairShares::total);
    metrics.gauge("flotilla.objects.idle.streams", this, it -> it.idleStreams.size());
    metrics.gauge("flotilla.objects.memory.bytes", this, it -> it.objectBytes + it.streamBytes);
    metrics.gauge("flotilla.objects.backlog.bytes", backlogBytes);
  }

  /** Wakes a database. Its pages are not read until its first query runs. */
  public DatabaseObject wake(Home home, Database database, PageReader reader, Revision head) {
    DatabaseObject object = new DatabaseObject(this, home, database, reader, head);
    awake++;
    woken.increment();
    addObjectBytes(OBJECT_BYTES);
    onQuiet(object);
    return object;
  }

  /** The answer to a baton that no object holds. What became of its stream is not known. */
  public Failure streamExpired() {
    Limits limits = context.limits();
    return Code.STREAM_EXPIRED.because(
        ("the stream has expired, so this request was not run. If it repeats one whose answer was"
                + " lost, the outcome of that one is unknown, and its COMMIT may have been applied."
                + " A stream ends after %d ms idle in a transaction, after %d ms idle outside one,"
                + " or with its leader, and each baton works once")
            .formatted(limits.idleTransactionMillis(), limits.idleStreamMillis()));
  }

  boolean hasRoomFor(long account) {
    return requests.hasRoomFor(account, MAX_REQUESTS);
  }

  void onAdmitted(DatabaseObject object, Request request) {
    requests.add(object.database().getAccount(), request.weight);
    quiet.remove(object);
    watchdog.watch(request);
  }

  void onAnswered(DatabaseObject object, Request request) {
    requests.add(object.database().getAccount(), -request.weight);
  }

  void onBusy(DatabaseObject object) {
    quiet.remove(object);
  }

  void onQuiet(DatabaseObject object) {
    quiet.addLast(object);
    evictIfFull();
  }

  void onStopped(DatabaseObject object, long connectionBytes) {
    awake--;
    objectBytes -= OBJECT_BYTES + connectionBytes;
    quiet.remove(object);
  }

  void addObjectBytes(long bytes) {
    objectBytes += bytes;
  }

  void onSuspended(Stream stream) {
    idleStreams.add(stream);
    streamBytes += stream.idleBytes;
    evictIfFull();
  }

  void onResumed(Stream stream) {
    idleStreams.remove(stream);
    streamBytes -= stream.idleBytes;
  }

  /** Evicts in a task of its own, so that no object is stopped from inside one of its methods. */
  private void evictIfFull() {
    if (!evictionDue && (hasTooManyStreams() || hasTooManyObjects())) {
      evictionDue = true;
      context.loop().execute(this::evict);
    }
  }

  private void evict() {
    while (hasTooManyStreams()) {
      Stream oldest = idleStreams.firstToClose();
      oldest.object.expire(oldest);
    }
    while (hasTooManyObjects()) {
      quiet.getFirst().sleep();
    }
    evictionDue = false;
  }

  private boolean hasTooManyStreams() {
    return streamBytes > budgetBytes / 2 && idleStreams.size() > 1;
  }

  private boolean hasTooManyObjects() {
    return objectBytes + streamBytes > budgetBytes && !quiet.isEmpty();
  }
}
