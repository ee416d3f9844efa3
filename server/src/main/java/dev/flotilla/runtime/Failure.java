package dev.flotilla.runtime;

import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Why a call has no answer. It crosses the network intact, and the edge turns it into an HTTP
 * error. Every code but {@link Code#OUTCOME_UNKNOWN} and {@link Code#INTERNAL} promises that
 * nothing of the call was or will be applied.
 */
public final class Failure extends RuntimeException {
  private static final Logger LOG = LoggerFactory.getLogger(Failure.class);

  /**
   * The kinds of failure. Clients see the name of {@link #forClients}, and nodes send the number.
   */
  public enum Code {
    BAD_REQUEST(1, 400),
    STREAM_EXPIRED(2, 400),
    /** The request ran out of time, and its statement did not stop to say so itself. */
    SQLITE_INTERRUPT(32, 400),
    UNAUTHORIZED(3, 401),
    FORBIDDEN(4, 403),
    /** The account is over its storage limit. */
    BLOCKED(5, 403),
    NOT_FOUND(6, 404),
    CONFLICT(7, 409),
    TOO_LARGE(8, 413),
    TOO_SLOW(15, 408),
    OVERLOADED(9, 429),
    RATE_LIMITED(30, 429),
    QUOTA_EXCEEDED(31, 429),
    UNAVAILABLE(10, 503),
    /** The request never left this node, so another node may be tried. */
    UNREACHABLE(11, 503),
    /** The node does not lead that shard, or is not the active sequencer. See {@link Redirect}. */
    NOT_LEADER(12, 503),
    OUTCOME_UNKNOWN(13, 504),
    INTERNAL(14, 500),
    /** A later attempt of the same edge has been settled, so this one needs a new number. */
    FENCED(20, 503),
    /** The database is on another shard, which a {@link Redirect} names. */
    MOVED(25, 503),
    /** The central region takes no change at this moment, but may in the next. */
    NOT_READY(26, 503);

    private final int number;
    private final int httpStatus;

    Code(int number, int httpStatus) {
      this.number = number;
      this.httpStatus = httpStatus;
    }

    public int number() {
      return number;
    }

    public int httpStatus() {
      return httpStatus;
    }

    /** What a client is told. The codes that send one node on to another mean nothing to it. */
    public Code forClients() {
      return httpStatus == UNAVAILABLE.httpStatus ? UNAVAILABLE : this;
    }

    /** A failure of this kind. {@code message} is for the user: it names the cause. */
    public Failure because(String message) {
      return because(message, Redirect.Advice.NONE);
    }

    public Failure because(String message, Redirect redirect) {
      return new Failure(this, message, redirect);
    }
  }

  private final Code code;
  private final String reason;
  private final transient Redirect redirect;

  private Failure(Code code, String reason, Redirect redirect) {
    super(reason, null, false, false);
    this.code = code;
    this.reason = reason;
    this.redirect = redirect;
  }

  /** The failure behind a future's exception. Any other exception is a bug, and is logged. */
  public static Failure of(Throwable thrown) {
    if (thrown instanceof CompletionException && thrown.getCause() != null) {
      return of(thrown.getCause());
    }
    if (thrown instanceof Failure failure) {
      return failure;
    }
    LOG.error("Unexpected exception", thrown);
    return Code.INTERNAL.because("internal error; the node's log has the details");
  }

  /**
   * Like {@link #of}, for what a loop has caught while it served one request, which that request
   * alone is to suffer. A {@link Loop.StateInDoubt} is thrown on.
   */
  public static Failure contain(RuntimeException thrown) {
    if (thrown instanceof Loop.StateInDoubt) {
      throw thrown;
    }
    return of(thrown);
  }

  public Code code() {
    return code;
  }

  @Override
  public String getMessage() {
    return reason;
  }

  /** {@code leader} is the node to try next, or empty. */
  public static Failure notLeader(String message, String leader) {
    return Code.NOT_LEADER.because(
        message, leader.isEmpty() ? Redirect.Advice.NONE : new Redirect.ToNode(leader));
  }

  public Redirect redirect() {
    return redirect;
  }

  /** The node to try next, or empty. */
  public String leader() {
    return redirect instanceof Redirect.ToNode(String name) ? name : "";
  }

  public boolean mayHaveApplied() {
    return code == Code.OUTCOME_UNKNOWN || code == Code.INTERNAL;
  }
}
