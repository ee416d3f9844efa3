package dev.flotilla.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.transport.Messages;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.Query;
import java.io.IOException;

/**
 * A {@link QueryCall} as the bytes of a {@link Query}. The requests come first, and have the same
 * field number as in a pipeline, so they cross as they are.
 */
public final class QueryCodec {
  private final WireReader query = new WireReader();
  private final WireReader attempt = new WireReader();

  QueryCodec() {}

  /** The encoding leaves out the edge's name, which is the caller's. */
  public static void write(QueryCall call, Buffer out) {
    out.put(call.requests.array(), 0, call.requests.size());
    write(out, Query.ROUTE_FIELD_NUMBER, call.route);
    write(out, Query.GRANT_FIELD_NUMBER, call.grant);
    write(out, Query.BATON_FIELD_NUMBER, call.baton);
    write(out, Query.IDEMPOTENCY_KEY_FIELD_NUMBER, call.idempotencyKey);
    write(out, Query.FORMER_KEY_FIELD_NUMBER, call.formerKey);
    WireWriter.number(out, Query.PATIENCE_MILLIS_FIELD_NUMBER, call.patienceMillis);
    if (call.era != 0) {
      WireWriter.number(out, Query.ERA_FIELD_NUMBER, call.era);
    }
    if (call.endsWithEdge) {
      WireWriter.number(out, Query.ENDS_WITH_EDGE_FIELD_NUMBER, 1);
    }
    if (call.isClientInDoubt) {
      WireWriter.number(out, Query.CLIENT_IN_DOUBT_FIELD_NUMBER, 1);
    }
    if (call.sentAt != 0) {
      WireWriter.fixed(out, Query.SENT_AT_FIELD_NUMBER, call.sentAt);
    }
    if (call.arrivedAt != 0) {
      WireWriter.fixed(out, Query.ARRIVED_AT_FIELD_NUMBER, call.arrivedAt);
    }
    if (call.leaderAck.getTerm() != 0) {
      write(out, Query.LEADER_ACK_FIELD_NUMBER, call.leaderAck);
    }
    int attempt = WireWriter.begin(out, Query.ATTEMPT_FIELD_NUMBER);
    WireWriter.fixed(out, Attempt.EDGE_FIELD_NUMBER, call.edge);
    WireWriter.number(out, Attempt.NUMBER_FIELD_NUMBER, call.attempt);
    WireWriter.end(out, attempt);
  }

  /** Sets every field of {@code call}. It may take the bytes. */
  void read(String from, Buffer bytes, QueryCall call) throws IOException {
    call.route = Route.getDefaultInstance();
    call.grant = Grant.getDefaultInstance();
    call.baton = "";
    call.idempotencyKey = "";
    call.formerKey = "";
    call.edgeNode = from;
    call.edge = 0;
    call.attempt = 0;
    call.patienceMillis = Integer.MAX_VALUE;
    call.era = 0;
    call.endsWithEdge = false;
    call.isClientInDoubt = false;
    call.sentAt = 0;
    call.arrivedAt = 0;
    call.leaderAck = LeaderAck.getDefaultInstance();
    int requestsEnd = 0;
    try {
      for (query.open(bytes); query.next(); ) {
        switch (query.field()) {
          case Query.REQUESTS_FIELD_NUMBER -> requestsEnd = query.until();
          case Query.ROUTE_FIELD_NUMBER -> call.route = parse(Route.parser());
          case Query.GRANT_FIELD_NUMBER -> call.grant = parse(Grant.parser());
          case Query.BATON_FIELD_NUMBER -> call.baton = query.string();
          case Query.IDEMPOTENCY_KEY_FIELD_NUMBER -> call.idempotencyKey = query.string();
          case Query.FORMER_KEY_FIELD_NUMBER -> call.formerKey = query.string();
          case Query.EDGE_NODE_FIELD_NUMBER -> call.edgeNode = query.string();
          case Query.PATIENCE_MILLIS_FIELD_NUMBER -> call.patienceMillis = (int) query.number();
          case Query.ERA_FIELD_NUMBER -> call.era = (int) query.number();
          case Query.ENDS_WITH_EDGE_FIELD_NUMBER -> call.endsWithEdge = query.number() != 0;
          case Query.CLIENT_IN_DOUBT_FIELD_NUMBER -> call.isClientInDoubt = query.number() != 0;
          case Query.SENT_AT_FIELD_NUMBER -> call.sentAt = query.number();
          case Query.ARRIVED_AT_FIELD_NUMBER -> call.arrivedAt = query.number();
          case Query.LEADER_ACK_FIELD_NUMBER -> call.leaderAck = parse(LeaderAck.parser());
          case Query.ATTEMPT_FIELD_NUMBER -> readAttempt(call);
          default -> {}
        }
      }
    } catch (IllegalStateException | IndexOutOfBoundsException e) {
      throw new IOException("it sent a malformed query", e);
    } finally {
      query.close();
      attempt.close();
    }
    if (requestsEnd > Buffer.KEPT_BYTES) {
      call.requests = bytes.take();
      call.requests.truncate(requestsEnd);
    } else {
      call.requests.clear().put(bytes.array(), 0, requestsEnd);
    }
  }

  private void readAttempt(QueryCall call) {
    for (attempt.enter(query); attempt.next(); ) {
      if (attempt.field() == Attempt.EDGE_FIELD_NUMBER) {
        call.edge = attempt.number();
      } else {
        call.attempt = attempt.number();
      }
    }
  }

  private <M> M parse(Parser<M> parser) throws InvalidProtocolBufferException {
    return parser.parseFrom(query.array(), query.from(), query.until() - query.from());
  }

  private static void write(Buffer out, int field, MessageLite message) {
    WireWriter.header(out, field, message.getSerializedSize());
    Messages.write(message, out);
  }

  private static void write(Buffer out, int field, String text) {
    if (!text.isEmpty()) {
      WireWriter.string(out, field, text);
    }
  }
}
