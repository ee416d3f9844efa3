package dev.flotilla.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.flotilla.runtime.Loop.StateInDoubt;
import org.jspecify.annotations.Nullable;

/** Parses protobuf records that Flotilla wrote itself, so that bad bytes are a broken invariant. */
public final class Records {
  private Records() {}

  public static <T> @Nullable T get(View view, Space space, byte[] key, Parser<T> parser) {
    byte[] value = view.get(space, key);
    return value == null ? null : parse(parser, value);
  }

  /** A deleted range slows reads, so a prefix that has no records gets none. */
  public static void deleteAll(View view, Space space, byte[] prefix, Batch batch) {
    try (View.Scan scan = view.scanPrefix(space, prefix)) {
      if (scan.next()) {
        batch.deleteRange(space, prefix, Key.after(prefix));
      }
    }
  }

  public static <T> T parse(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new StateInDoubt("a stored record does not parse", e);
    }
  }

  /** The result's fields of bytes are views of {@code bytes}, and not copies. */
  public static <T> T parse(Parser<T> parser, ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new StateInDoubt("a logged record does not parse", e);
    }
  }
}
