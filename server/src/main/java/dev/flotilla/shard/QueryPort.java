package dev.flotilla.shard;

import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.Pool;
import dev.flotilla.transport.Network;
import dev.flotilla.transport.Network.Replies;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.shard.Detour;
import java.io.IOException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where queries enter a node's host: by a plain call from its own edge, and in flat frames from the
 * others. Both kinds take their turn in one scheduler. Use it on the loop only.
 */
public final class QueryPort {
  /** This node's replicas, which speak for their leaders. See {@link Replica#isConfirmedBy}. */
  public interface Followers {
    LeaderAck leaderAck(int shard, String leader);
  }

  private final NodeContext context;
  private final QueryScheduler scheduler;
  private final EdgeInquiries inquiries;
  private final QueryCodec codec = new QueryCodec();
  private final Pool<Remote> pool = new Pool<>(Remote::new);
  private QueryCall.Handler host = call -> call.fail(Code.UNREACHABLE.because("this is no host"));

  private Followers followers = (_, _) -> LeaderAck.getDefaultInstance();
  private BiFunction<Loop, QueryScheduler, QueryCall.Reader> readers =
      (_, _) -> QueryCall.Reader.NONE;
  private BooleanSupplier isCatchingUp = () -> false;
  private QueryCall.Reader reader = QueryCall.Reader.NONE;

  public QueryPort(NodeContext context) {
    this.context = context;
    this.scheduler = new QueryScheduler(context.loop());
    this.inquiries = new EdgeInquiries(context.network());
  }

  public void serve(QueryCall.Handler handler) {
    host = handler;
    context.network().serveFlat(ShardCalls.QUERY, remote(/* mayUseCopy= */ false));
    context.network().serveFlat(ShardCalls.DETOUR, this::onDetour);
  }

  /** Lets each of the node's loops answer reads. */
  public void serveReads(BiFunction<Loop, QueryScheduler, QueryCall.Reader> source) {
    readers = source;
    reader = source.apply(context.loop(), scheduler);
    context.network().serveFlat(ReadCalls.READ, remote(/* mayUseCopy= */ true));
  }

  public void watchCatchUp(BooleanSupplier isUnderWay) {
    isCatchingUp = isUnderWay;
  }

  /** Throws {@code UNAVAILABLE} while new clients would be served better by another edge. */
  public void checkRoomForClients() {
    if (isCatchingUp.getAsBoolean()) {
      throw Code.UNAVAILABLE.because("the node has just started, and its replicas are catching up");
    }
  }

  public void ackWith(Followers replicas) {
    followers = replicas;
  }

  /** For a query that is being sent to {@code leader}, which may then answer it with no round. */
  public LeaderAck leaderAck(int shard, String leader) {
    return followers.leaderAck(shard, leader);
  }

  /** For a loop that serves clients. */
  public QueryCall.Reader newReader(Loop loop, QueryScheduler itsScheduler) {
    return readers.apply(loop, itsScheduler);
  }

  /** That of the node's own loop. */
  public QueryCall.Reader reader() {
    return reader;
  }

  public EdgeInquiries inquiries() {
    return inquiries;
  }

  public QueryScheduler scheduler() {
    return scheduler;
  }

  /** For this node's edge, once the query has had its turn. */
  public QueryCall.Handler host() {
    return host;
  }

  private void onDetour(String from, Buffer request, Replies replies, long tag) throws IOException {
    Detour detour = Detour.parser().parseFrom(request.array(), 0, request.size());
    if (detour.hasEdge()) {
      inquiries.onDetour(detour.getEdge(), from);
    }
    Detours.passOn(context, detour, replies, tag);
  }

  private Network.FlatHandler remote(boolean mayUseCopy) {
    return (from, request, replies, tag) -> onRemote(mayUseCopy, from, request, replies, tag);
  }

  private void onRemote(boolean mayUseCopy, String from, Buffer request, Replies replies, long tag)
      throws IOException {
    Remote call = pool.take();
    codec.read(from, request, call);
    call.replies = replies;
    call.tag = tag;
    call.mayUseCopy = mayUseCopy;
    call.isBacklogged = false;
    call.triedOn = null;
    if (!call.continuesStream() && !scheduler.admitsForwarded(call)) {
      call.fail(QueryScheduler.OVERLOADED);
    } else if (!reader.tryRead(call)) {
      scheduler.submit(call, context.loop().nanoTime());
    }
  }

  private final class Remote extends QueryCall implements QueryScheduler.Entry {
    private @Nullable Replies replies;
    private long tag;

    @Override
    public boolean continuesStream() {
      return !baton.isEmpty();
    }

    @Override
    public void run() {
      passOn();
    }

    /** The edge that has followed a plan sends the read to its leader by itself. */
    @Override
    public void passOn() {
      if (mayUseCopy) {
        super.passOn();
      } else {
        host.handle(this);
      }
    }

    @Override
    public void refuse(Failure overloaded) {
      fail(overloaded);
    }

    @Override
    public void succeed(Buffer answer) {
      end().answer(tag, account(), answer);
    }

    @Override
    public void fail(Failure failure) {
      end().fail(tag, failure);
    }

    private Replies end() {
      Replies way = requireNonNull(replies, "a query has ended twice");
      replies = null;
      if (requests.array().length <= Pool.KEPT_BYTES) {
        pool.give(this);
      }
      return way;
    }
  }
}
