package dev.flotilla.object;

import com.google.common.collect.Iterables;
import dev.flotilla.object.session.ReadWriteSession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The order in which requests get an object's write lock. It belongs to the loop.
 *
 * <p>A request that closes its stream holds the lock for microseconds. Any other may keep it for
 * several round trips to its client. In order of arrival, every write would wait for all of those
 * ahead of it, and a slow spell would fill the queue. So before a request that may keep the lock
 * has its turn, the brief ones that are waiting pass it, once.
 */
final class LockQueue {
  private final Deque<Request> requests = new ArrayDeque<>(1);

  /** Has let others pass, and so is not passed again. */
  private @Nullable Request passed;

  /** How many requests that may keep the lock have had their turn. */
  private long transactions;

  private volatile int size;

  /** Whether one that holds a snapshot may be waiting. Looking at all of them takes too long. */
  private boolean mayHaveSnapshots;

  /** For any thread. */
  int size() {
    return size;
  }

  Iterable<Request> all() {
    return requests;
  }

  /** A request whose turn with the lock came to nothing goes {@code first}. */
  void add(Request request, boolean first) {
    request.transactionsAtParking = transactions;
    mayHaveSnapshots |= request.connection.heldVersion() != ReadWriteSession.NO_SNAPSHOT;
    if (first) {
      requests.addFirst(request);
    } else {
      requests.addLast(request);
    }
    size = requests.size();
  }

  boolean remove(Request request) {
    boolean removed = requests.remove(request);
    if (removed) {
      countWait(request);
    }
    size = requests.size();
    return removed;
  }

  /** The requests whose snapshot is older than {@code head}. */
  List<Request> removeStale(long head) {
    if (!mayHaveSnapshots) {
      return List.of();
    }
    List<Request> stale = removeAll(it -> it.connection.heldVersion() < head);
    mayHaveSnapshots = requests.stream().anyMatch(it -> it.connection.heldVersion() == head);
    return stale;
  }

  /** Whether at least {@code count} wait, and the first so many are all of one kind. */
  boolean startsWith(int count, Predicate<Request> kind) {
    return size >= count && Iterables.all(Iterables.limit(requests, count), kind::test);
  }

  /** The first ones, as far as they are of one kind. */
  List<Request> removeFirst(int most, Predicate<Request> kind) {
    List<Request> removed = new ArrayList<>();
    while (removed.size() < most && !requests.isEmpty() && kind.test(requests.getFirst())) {
      removed.add(requests.removeFirst());
      countWait(removed.getLast());
    }
    size = requests.size();
    return removed;
  }

  private List<Request> removeAll(Predicate<Request> which) {
    List<Request> removed = requests.stream().filter(which).toList();
    requests.removeIf(which);
    size = requests.size();
    return removed;
  }

  Request removeNext() {
    Request first = requests.getFirst();
    if (!first.closesStream() && !first.equals(passed)) {
      passed = first;
      requests.addAll(removeAll(request -> !request.closesStream()));
    }
    if (requests.getFirst().equals(passed)) {
      passed = null;
    }
    Request next = requests.removeFirst();
    size = requests.size();
    countWait(next);
    if (!next.closesStream()) {
      transactions++;
    }
    return next;
  }

  private void countWait(Request request) {
    request.transactionsAhead += transactions - request.transactionsAtParking;
  }
}
