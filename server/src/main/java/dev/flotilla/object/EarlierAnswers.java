package dev.flotilla.object;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.wire.shard.WriteKey;
import java.util.HashMap;
import java.util.Map;

/**
 * What the keyed writes of an open transaction were answered. It is stored with the commit, since a
 * second run of the transaction is rolled back, and must not show rowids of its own.
 */
final class EarlierAnswers {
  static final int LEVEL = 5;

  /** About what an answer takes on the heap besides its bytes. */
  private static final int ENTRY_BYTES = 128;

  private final Map<String, ByteString> byKey = new HashMap<>();
  private int bytes;

  void add(String key, Buffer answer) {
    ByteString undone = byKey.remove(key);
    bytes -= undone == null ? 0 : undone.size();
    if (bytes + answer.size() <= ReceiptWriter.MAX_ANSWER_BYTES) {
      byKey.put(key, answer.toByteString());
      bytes += answer.size();
    }
  }

  WriteKey withAnswer(WriteKey key) {
    ByteString answer = byKey.get(key.getKey());
    return answer == null ? key : key.toBuilder().setAnswer(answer).build();
  }

  long heapBytes() {
    return bytes + (long) ENTRY_BYTES * byKey.size();
  }
}
