package dev.flotilla.raft.driver;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.raft.Testimonies;
import dev.flotilla.wire.raft.Testimony;
import dev.flotilla.wire.raft.TestimonyRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Reads and writes the messages of {@link PeerCalls#TESTIFY} where they lie. Most reads cause one
 * of each, and the library's parsers would cost more than all else that is done with them.
 */
public final class TestimonyCodec {
  private final WireReader message = new WireReader();
  private final WireReader fields = new WireReader();
  private final Buffer answer = new Buffer();
  private final List<Testimony> testimonies = new ArrayList<>();

  static void writeQuestion(Buffer request, int shard) {
    WireWriter.number(request, TestimonyRequest.SHARDS_FIELD_NUMBER, shard);
  }

  /** The answer to a request. It is valid until the next call. */
  public Buffer answer(Buffer request, IntFunction<Testimony> ofShard) throws IOException {
    answer.clear();
    for (message.open(request); next(message); ) {
      Testimony testimony = ofShard.apply((int) message.number());
      int start = WireWriter.begin(answer, Testimonies.TESTIMONIES_FIELD_NUMBER);
      WireWriter.number(answer, Testimony.TERM_FIELD_NUMBER, testimony.getTerm());
      WireWriter.fixed(answer, Testimony.LIFE_FIELD_NUMBER, testimony.getLife());
      WireWriter.fixed(answer, Testimony.LEADERS_LIFE_FIELD_NUMBER, testimony.getLeadersLife());
      WireWriter.end(answer, start);
    }
    return answer;
  }

  /** The list is valid until the next call. */
  List<Testimony> readAnswer(Buffer bytes) throws IOException {
    testimonies.clear();
    for (message.open(bytes); next(message); ) {
      testimonies.add(readTestimony());
    }
    return testimonies;
  }

  private Testimony readTestimony() throws IOException {
    Testimony.Builder testimony = Testimony.newBuilder();
    for (fields.enter(message); next(fields); ) {
      switch (fields.field()) {
        case Testimony.TERM_FIELD_NUMBER -> testimony.setTerm(fields.number());
        case Testimony.LIFE_FIELD_NUMBER -> testimony.setLife(fields.number());
        case Testimony.LEADERS_LIFE_FIELD_NUMBER -> testimony.setLeadersLife(fields.number());
        default -> {}
      }
    }
    return testimony.build();
  }

  private static boolean next(WireReader reader) throws IOException {
    try {
      return reader.next();
    } catch (IllegalStateException | IndexOutOfBoundsException e) {
      throw new IOException("it sent a malformed message about testimony", e);
    }
  }
}
