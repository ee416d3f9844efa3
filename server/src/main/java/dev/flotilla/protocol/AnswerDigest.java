package dev.flotilla.protocol;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.shard.Answer;

/**
 * Hashes what a transaction's answers have shown its client. It leaves out the statements'
 * statistics, which differ between two runs that did the same.
 */
public final class AnswerDigest {
  private AnswerDigest() {}

  /** The digest of a transaction that had {@code before}, and has now given an encoded answer. */
  public static long after(long before, Buffer answer) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putLong(before);
    add(new WireReader().open(answer), Answer.getDescriptor(), hasher);
    return hasher.hash().asLong() | 1;
  }

  private static void add(WireReader message, Descriptor type, Hasher hasher) {
    boolean isResult = type.equals(StmtResult.getDescriptor());
    while (message.next()) {
      if (isResult && isStatistic(message.field())) {
        continue;
      }
      FieldDescriptor field = type.findFieldByNumber(message.field());
      hasher.putInt(message.field());
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE && !isResult) {
        add(new WireReader().enter(message), field.getMessageType(), hasher);
      } else if (isNumber(field)) {
        hasher.putLong(message.number());
      } else {
        int length = message.until() - message.from();
        hasher.putInt(length).putBytes(message.array(), message.from(), length);
      }
    }
    hasher.putInt(0);
  }

  private static boolean isNumber(FieldDescriptor field) {
    return field.getLiteType().isPackable();
  }

  private static boolean isStatistic(int field) {
    return field == StmtResult.ROWS_READ_FIELD_NUMBER
        || field == StmtResult.ROWS_WRITTEN_FIELD_NUMBER
        || field == StmtResult.QUERY_DURATION_MS_FIELD_NUMBER;
  }
}
