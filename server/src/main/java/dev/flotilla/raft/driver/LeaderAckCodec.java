package dev.flotilla.raft.driver;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.raft.LeaderAckRequest;
import dev.flotilla.wire.raft.LeaderAcks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Reads and writes the messages of {@link PeerCalls#LEADER_ACK} where they lie. Most reads cause
 * one of each, and the library's parsers would cost more than all else that is done with them.
 */
public final class LeaderAckCodec {
  private final WireReader message = new WireReader();
  private final WireReader fields = new WireReader();
  private final Buffer answer = new Buffer();
  private final List<LeaderAck> acks = new ArrayList<>();

  static void writeQuestion(Buffer request, int shard) {
    WireWriter.number(request, LeaderAckRequest.SHARDS_FIELD_NUMBER, shard);
  }

  /** The answer to a request. It is valid until the next call. */
  public Buffer answer(Buffer request, IntFunction<LeaderAck> ofShard) throws IOException {
    answer.clear();
    for (message.open(request); next(message); ) {
      LeaderAck ack = ofShard.apply((int) message.number());
      int start = WireWriter.begin(answer, LeaderAcks.ACKS_FIELD_NUMBER);
      WireWriter.number(answer, LeaderAck.TERM_FIELD_NUMBER, ack.getTerm());
      WireWriter.fixed(answer, LeaderAck.LIFE_FIELD_NUMBER, ack.getLife());
      WireWriter.fixed(answer, LeaderAck.LEADERS_LIFE_FIELD_NUMBER, ack.getLeadersLife());
      WireWriter.end(answer, start);
    }
    return answer;
  }

  /** The list is valid until the next call. */
  List<LeaderAck> readAnswer(Buffer bytes) throws IOException {
    acks.clear();
    for (message.open(bytes); next(message); ) {
      acks.add(readAck());
    }
    return acks;
  }

  private LeaderAck readAck() throws IOException {
    LeaderAck.Builder ack = LeaderAck.newBuilder();
    for (fields.enter(message); next(fields); ) {
      switch (fields.field()) {
        case LeaderAck.TERM_FIELD_NUMBER -> ack.setTerm(fields.number());
        case LeaderAck.LIFE_FIELD_NUMBER -> ack.setLife(fields.number());
        case LeaderAck.LEADERS_LIFE_FIELD_NUMBER -> ack.setLeadersLife(fields.number());
        default -> {}
      }
    }
    return ack.build();
  }

  private static boolean next(WireReader reader) throws IOException {
    try {
      return reader.next();
    } catch (IllegalStateException | IndexOutOfBoundsException e) {
      throw new IOException("it sent a malformed message about acks", e);
    }
  }
}
