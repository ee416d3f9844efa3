package dev.flotilla.object;

import com.google.protobuf.ByteString;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import java.util.Arrays;

/** Encodes the {@link Receipt} that goes with a request's commit. */
final class ReceiptWriter {
  /** A larger answer is not kept, and a repeat learns only that the request was applied. */
  private static final int MAX_ANSWER_BYTES = 64 << 10;

  /** A client would take no baton as leave to go on in a new stream, outside its transaction. */
  private static final String DEAD_BATON = "expired";

  private ReceiptWriter() {}

  /** The log entry. {@code withAnswer} is for the last commit of a request that has finished. */
  static ByteString attach(CommitEntry commit, Request request, boolean withAnswer) {
    QueryCall call = request.call;
    Buffer out = new Buffer();
    int attempt = WireWriter.begin(out, Receipt.ATTEMPT_FIELD_NUMBER);
    WireWriter.fixed(out, Attempt.EDGE_FIELD_NUMBER, call.edge);
    WireWriter.number(out, Attempt.NUMBER_FIELD_NUMBER, call.attempt);
    WireWriter.end(out, attempt);
    boolean keyed = !call.idempotencyKey.isEmpty();
    if (keyed) {
      WireWriter.string(out, Receipt.KEY_FIELD_NUMBER, call.idempotencyKey);
    }
    Buffer results = request.connection.answer;
    if (withAnswer && results.size() <= MAX_ANSWER_BYTES) {
      int answer = WireWriter.begin(out, Receipt.ANSWER_FIELD_NUMBER);
      Stream stream = request.stream;
      if (stream != null) {
        String baton = stream.fitsInBaton() && !keyed ? stream.baton : stream.mark + DEAD_BATON;
        WireWriter.string(out, Answer.BATON_FIELD_NUMBER, baton);
      }
      out.put(results.array(), 0, results.size());
      WireWriter.end(out, answer);
    }
    return commit.commandWith(Arrays.copyOf(out.array(), out.size()), keyed);
  }
}
