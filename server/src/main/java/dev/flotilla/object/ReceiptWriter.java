package dev.flotilla.object;

import com.google.protobuf.ByteString;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.LateAnswer;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Command;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.UnusedKey;
import dev.flotilla.wire.shard.WriteKey;
import java.util.Arrays;
import java.util.List;

/** Encodes the {@link Receipt} that goes with a request's commit. */
final class ReceiptWriter {
  static final int MAX_ANSWER_BYTES = 64 << 10;

  private ReceiptWriter() {}

  /** The log entry. {@code withAnswer} is for the last commit of a request that has finished. */
  static ByteString attach(
      CommitEntry commit, Request request, List<WriteKey> keys, boolean withAnswer) {
    if (request.job != null) {
      return commit.isTenants()
          ? commit.asMigration(request.job.job(), request.job.incarnation()).command()
          : commit.command();
    }
    boolean isStored =
        !request.call.idempotencyKey.isEmpty() || request.turn != null || !keys.isEmpty();
    return commit.commandWith(encode(request, keys, withAnswer), isStored);
  }

  /** Whether a repeat should get a finished request's answer, which none of its commits has. */
  static boolean lacksAnswer(Request request) {
    return !request.call.idempotencyKey.isEmpty()
        && request.hasWritten()
        && !request.committedInLastTurn()
        && request.connection.answer.size() <= MAX_ANSWER_BYTES;
  }

  /** The log entry for such an answer. */
  static ByteString lateAnswer(Request request, Database database) {
    return entryOf(
        Records.parse(Receipt.parser(), encode(request, List.of(), /* withAnswer= */ true)),
        database);
  }

  /** The log entry that keeps the earlier tries under a key from writing. */
  static ByteString unusedKey(String key, UnusedKey unused, Database database) {
    return entryOf(Receipt.newBuilder().setKey(key).setUnused(unused).build(), database);
  }

  private static ByteString entryOf(Receipt receipt, Database database) {
    LateAnswer.Builder late =
        LateAnswer.newBuilder()
            .setAccount(database.getAccount())
            .setSequence(database.getRoute().getSequence())
            .setReceipt(receipt);
    return Command.newBuilder()
        .setOwn(DataCommand.newBuilder().setLateAnswer(late).build().toByteString())
        .build()
        .toByteString();
  }

  private static byte[] encode(Request request, List<WriteKey> keys, boolean withAnswer) {
    QueryCall call = request.call;
    Buffer out = new Buffer();
    int attempt = WireWriter.begin(out, Receipt.ATTEMPT_FIELD_NUMBER);
    WireWriter.fixed(out, Attempt.EDGE_FIELD_NUMBER, call.edge);
    WireWriter.number(out, Attempt.NUMBER_FIELD_NUMBER, call.attempt);
    WireWriter.end(out, attempt);
    WireWriter.number(out, Receipt.NOTED_FIELD_NUMBER, 1);
    if (!call.idempotencyKey.isEmpty()) {
      WireWriter.string(out, Receipt.KEY_FIELD_NUMBER, call.idempotencyKey);
      long context = Batons.contextOf(call.baton);
      if (context != 0) {
        WireWriter.fixed(out, Receipt.CONTEXT_FIELD_NUMBER, context);
      }
      long answers = Batons.answersOf(call.baton);
      if (answers != 0) {
        WireWriter.fixed(out, Receipt.ANSWERS_FIELD_NUMBER, answers);
      }
      if (!call.baton.isEmpty()) {
        WireWriter.fixed(out, Receipt.BATON_FIELD_NUMBER, Batons.hash(call.baton));
      }
      if (call.hasKeysOff()) {
        WireWriter.number(out, Receipt.FOREIGN_KEYS_OFF_FIELD_NUMBER, 1);
      }
    }
    Buffer results = request.connection.answer;
    if (withAnswer && results.size() <= MAX_ANSWER_BYTES) {
      int answer = WireWriter.begin(out, Receipt.ANSWER_FIELD_NUMBER);
      Stream stream = request.stream();
      if (stream != null) {
        String baton = stream.connection == null ? stream.baton : stream.flags.deadBaton();
        WireWriter.string(out, Answer.BATON_FIELD_NUMBER, baton);
      }
      out.put(results.array(), 0, results.size());
      WireWriter.end(out, answer);
    }
    if (request.turn != null) {
      WireWriter.string(out, Receipt.STREAM_FIELD_NUMBER, request.turn.key());
      WireWriter.number(out, Receipt.TURN_FIELD_NUMBER, request.turn.number());
    }
    for (WriteKey key : keys) {
      if (!key.getKey().equals(call.idempotencyKey)) {
        WireWriter.message(out, Receipt.EARLIER_FIELD_NUMBER, key);
      }
    }
    return Arrays.copyOf(out.array(), out.size());
  }
}
