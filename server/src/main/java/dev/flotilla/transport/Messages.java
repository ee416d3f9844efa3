package dev.flotilla.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.flotilla.runtime.Buffer;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Protobuf messages to and from buffers, with no array between. */
public final class Messages {
  private Messages() {}

  public static Buffer write(MessageLite message, Buffer out) {
    int size = message.getSerializedSize();
    int at = out.extend(size);
    try {
      message.writeTo(CodedOutputStream.newInstance(out.array(), at, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out;
  }

  static <M> M parse(Parser<M> parser, Buffer bytes) throws InvalidProtocolBufferException {
    return parser.parseFrom(bytes.array(), 0, bytes.size());
  }
}
