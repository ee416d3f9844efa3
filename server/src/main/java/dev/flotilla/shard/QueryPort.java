package dev.flotilla.shard;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.QueryEntrance.Line;
import dev.flotilla.transport.LoopNetwork;
import dev.flotilla.transport.Network.Replies;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.shard.Detour;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Where queries enter a node's host: by a plain call from its own edge, and in flat frames from the
 * others. Both kinds take their turn in one scheduler. Use it on the loop only.
 */
public final class QueryPort {
  /** This node's replicas, which speak for their leaders. See {@link Replica#isConfirmedBy}. */
  public interface Followers {
    LeaderAck leaderAck(int shard, String leader);
  }

  /** Makes the reader of one loop. */
  public interface ReaderSource {
    QueryCall.Reader on(Loop loop, QueryScheduler scheduler, LoopNetwork network);
  }

  /** A loop beside the node's, which takes queries from its own clients and from other nodes. */
  public record Side(QueryScheduler scheduler, QueryCall.Reader reader, LoopNetwork network) {}

  private final NodeContext context;
  private final QueryScheduler scheduler;
  private final EdgeInquiries inquiries;
  private final List<QueryScheduler> sideSchedulers = new ArrayList<>();

  private QueryCall.Handler host = call -> call.fail(Code.UNREACHABLE.because("this is no host"));

  private Followers followers = (_, _) -> LeaderAck.getDefaultInstance();
  private ReaderSource readers = (_, _, _) -> QueryCall.Reader.NONE;
  private BooleanSupplier isCatchingUp = () -> false;
  private BooleanSupplier isStarved = () -> false;
  private QueryCall.Reader reader = QueryCall.Reader.NONE;
  private final QueryEntrance entrance;

  public QueryPort(NodeContext context) {
    this.context = context;
    this.scheduler = new QueryScheduler(context.loop());
    this.inquiries = new EdgeInquiries(context);
    this.entrance = entrance(new Line(context.loop(), scheduler), call -> reader.tryRead(call));
  }

  public void serve(QueryCall.Handler handler) {
    host = handler;
    context.network().serveFlat(ShardCalls.QUERY, entrance.handler(/* mayUseCopy= */ false));
    context.network().serveFlat(ShardCalls.DETOUR, this::onDetour);
  }

  /** Lets each of the node's loops answer reads. */
  public void serveReads(ReaderSource source) {
    readers = source;
    reader = source.on(context.loop(), scheduler, LoopNetwork.NONE);
    context.network().serveFlat(ReadCalls.READ, entrance.handler(/* mayUseCopy= */ true));
  }

  public void watchCatchUp(BooleanSupplier isUnderWay) {
    isCatchingUp = isUnderWay;
  }

  public void watchStarvation(BooleanSupplier hasGivenWay) {
    isStarved = hasGivenWay;
  }

  /** Throws {@code UNAVAILABLE} while new clients would be served better by another edge. */
  public void checkRoomForClients() {
    if (isCatchingUp.getAsBoolean()) {
      throw Code.UNAVAILABLE.because("the node has just started, and is catching up or rehearsing");
    }
    if (isStarved.getAsBoolean()) {
      throw Code.UNAVAILABLE.because("the node has lost much of its CPU, and given shards away");
    }
  }

  /** The queries and the shards of a node in this region are about to come here. */
  public void onPeerLost(String peer) {
    if (context.topology().isInService(peer)
        && !context.topology().node(peer).isFarFrom(context.self())) {
      scheduler.onFailover();
      sideSchedulers.forEach(QueryScheduler::onFailover);
    }
  }

  public void ackWith(Followers replicas) {
    followers = replicas;
  }

  /**
   * For a query that is being sent to {@code leader}, which may then answer it with no round. For
   * any thread.
   */
  public LeaderAck leaderAck(int shard, String leader) {
    return followers.leaderAck(shard, leader);
  }

  /** Call it once for each of the {@code loops} that serve clients, unless that is the node's. */
  public Side openOn(Loop loop, int loops) {
    QueryScheduler itsScheduler = new QueryScheduler(loop, loops);
    sideSchedulers.add(itsScheduler);
    LoopNetwork network = context.network().openOn(loop);
    QueryCall.Reader itsReader = readers.on(loop, itsScheduler, network);
    QueryEntrance its = entrance(new Line(loop, itsScheduler), itsReader);
    network.serveFlat(ShardCalls.QUERY, its.handler(/* mayUseCopy= */ false));
    network.serveFlat(ReadCalls.READ, its.handler(/* mayUseCopy= */ true));
    return new Side(itsScheduler, itsReader, network);
  }

  /** The reader of the node's own loop. */
  public QueryCall.Reader reader() {
    return reader;
  }

  public EdgeInquiries inquiries() {
    return inquiries;
  }

  public QueryScheduler scheduler() {
    return scheduler;
  }

  /** The longest that a query has lately waited for any of the node's loops. */
  public long strainNanos() {
    return sideSchedulers.stream()
        .mapToLong(QueryScheduler::strainNanos)
        .reduce(scheduler.strainNanos(), Math::max);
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

  private QueryEntrance entrance(Line line, QueryCall.Reader itsReader) {
    return new QueryEntrance(
        line,
        new Line(context.loop(), scheduler),
        itsReader,
        call -> host.handle(call),
        inquiries.clock);
  }
}
