package dev.flotilla.shard;

import static java.util.Objects.requireNonNull;

import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.protocol.NodeClock;
import dev.flotilla.protocol.Owner;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.Pool;
import dev.flotilla.transport.Network.FlatHandler;
import dev.flotilla.transport.Network.Replies;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Takes the queries of other nodes' edges that arrive on one loop, to which it belongs. That loop's
 * reader gets those that it can run. The rest go to the host on the node's loop, and their outcomes
 * return the same way.
 */
final class QueryEntrance {
  /** A loop, and the line in which its queries wait. */
  record Line(Loop loop, QueryScheduler scheduler) {}

  private final Line own;
  private final Line node;
  private final QueryCall.Reader reader;
  private final QueryCall.Handler host;
  private final NodeClock clock;
  private final QueryCodec codec = new QueryCodec();
  private final Pool<Remote> pool = new Pool<>(Remote::new);

  /** Null on the node's loop. */
  private final @Nullable Bridge bridge;

  QueryEntrance(
      Line own, Line node, QueryCall.Reader reader, QueryCall.Handler host, NodeClock clock) {
    this.clock = clock;
    this.own = own;
    this.node = node;
    this.reader = reader;
    this.host = host;
    this.bridge = own.equals(node) ? null : new Bridge(own.loop, node.loop);
  }

  /** For {@link ReadCalls#READ} if a plan has named this host, or for {@link ShardCalls#QUERY}. */
  FlatHandler handler(boolean mayUseCopy) {
    return (from, request, replies, tag) -> onRemote(mayUseCopy, from, request, replies, tag);
  }

  private void onRemote(boolean mayUseCopy, String from, Buffer request, Replies replies, long tag)
      throws IOException {
    Remote call = pool.take();
    codec.read(from, request, call);
    if (call.sentAt == 0 && !mayUseCopy) {
      // An edge of level 6 does not date its queries, so only their waits here are known.
      call.sentAt = clock.at(own.loop.nanoTime());
    }
    call.replies = replies;
    call.tag = tag;
    call.mayUseCopy = mayUseCopy;
    call.isBacklogged = false;
    call.triedOn = null;
    if (!call.isAdmittedBy(own)) {
      call.fail(QueryScheduler.OVERLOADED);
    } else if (tryRead(call)) {
      return;
    } else if (bridge == null) {
      own.scheduler.submit(call, own.loop.nanoTime());
    } else {
      call.passOn();
    }
  }

  /** True if the call has been taken, or has failed. */
  private boolean tryRead(Remote call) {
    try {
      return reader.tryRead(call);
    } catch (RuntimeException bug) {
      call.fail(Failure.contain(bug));
      return true;
    }
  }

  private final class Remote extends QueryCall implements QueryScheduler.Entry {
    private final Runnable submit = this::submit;
    private final Runnable sendKept = this::sendKept;
    private final Buffer small = new Buffer();

    /** The answer, on its way back from the node's loop. */
    private Buffer kept = small;

    private @Nullable Replies replies;
    private long tag;

    /** Whether it has met a bug, and so is not used again. */
    private boolean isSpoiled;

    /** Set while the node's loop has it. */
    private @Nullable Bridge wayBack;

    Remote() {
      super(Owner.startingOn(own.loop));
    }

    @Override
    public boolean continuesStream() {
      return !baton.isEmpty();
    }

    @Override
    public void run() {
      if (mayUseCopy) {
        passOn();
      } else {
        host.handle(this);
      }
    }

    /** The edge that has followed a plan sends the read to its leader by itself. */
    @Override
    public void passOn() {
      if (mayUseCopy) {
        super.passOn();
      } else if (bridge == null) {
        host.handle(this);
      } else {
        wayBack = bridge;
        owner.passTo(node.loop);
        bridge.send(submit);
      }
    }

    @Override
    public void refuse(Failure overloaded) {
      fail(overloaded);
    }

    @Override
    public void succeed(Buffer answer) {
      Bridge back = takeWayBack();
      if (back == null) {
        end().answer(tag, account(), route.getId(), answer);
      } else {
        kept = small.keep(answer);
        owner.passTo(own.loop);
        back.sendBack(sendKept);
      }
    }

    @Override
    public void fail(Failure failure) {
      Bridge back = takeWayBack();
      isSpoiled |= failure.code() == Failure.Code.INTERNAL;
      if (back == null) {
        end().fail(tag, failure);
      } else {
        owner.passTo(own.loop);
        back.sendBack(() -> fail(failure));
      }
    }

    boolean isAdmittedBy(Line line) {
      return continuesStream() || line.scheduler.admitsForwarded(this);
    }

    private void submit() {
      if (isAdmittedBy(node)) {
        node.scheduler.submit(this, node.loop.nanoTime());
      } else {
        fail(QueryScheduler.OVERLOADED);
      }
    }

    private @Nullable Bridge takeWayBack() {
      owner.check();
      Bridge back = wayBack;
      wayBack = null;
      return back;
    }

    private void sendKept() {
      Buffer answer = kept;
      kept = small;
      succeed(answer);
    }

    private Replies end() {
      own.loop.checkOwner();
      Replies way = requireNonNull(replies, "a query has ended twice");
      replies = null;
      if (!isSpoiled && requests.array().length <= Pool.KEPT_BYTES) {
        pool.give(this);
      }
      return way;
    }
  }
}
