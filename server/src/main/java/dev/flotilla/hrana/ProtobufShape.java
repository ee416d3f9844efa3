package dev.flotilla.hrana;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.Value;
import java.io.IOException;

/**
 * Checks what protobuf's parser would let pass: a choice with no known kind, text that is not
 * UTF-8, and more messages than JSON of the same size could hold. Two bytes can stand for an object
 * of fifty, so the count comes before any is built.
 */
final class ProtobufShape {
  private static final int MAX_MESSAGES = 1_000_000;
  private static final FieldDescriptor TEXT =
      Value.getDescriptor().findFieldByNumber(Value.TEXT_FIELD_NUMBER);

  private final CodedInputStream in;
  private int messages;

  private ProtobufShape(CodedInputStream in) {
    this.in = in;
  }

  static <T extends Message> T parse(Buffer bytes, Descriptor type, Parser<T> parser) {
    try {
      new ProtobufShape(CodedInputStream.newInstance(bytes.array(), 0, bytes.size()))
          .check(type, 1);
      return DiscardUnknownFieldsParser.wrap(parser).parseFrom(bytes.array(), 0, bytes.size());
    } catch (IOException e) {
      throw Code.BAD_REQUEST.because("the request is not valid protobuf: " + e.getMessage());
    }
  }

  private void check(Descriptor type, int depth) throws IOException {
    if (depth > Encoding.MAX_DEPTH) {
      throw Code.BAD_REQUEST.because("the request's nesting depth exceeds " + Encoding.MAX_DEPTH);
    }
    if (++messages > MAX_MESSAGES) {
      throw Code.TOO_LARGE.because("the request holds more than " + MAX_MESSAGES + " messages");
    }
    boolean chosen = type.getRealOneofCount() == 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null || WireFormat.getTagWireType(tag) != field.getLiteType().getWireType()) {
        skip(tag);
        continue;
      }
      chosen |= field.getRealContainingOneof() != null;
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outer = in.pushLimit(in.readRawVarint32());
        check(field.getMessageType(), depth + 1);
        in.popLimit(outer);
      } else if (field.equals(TEXT)) {
        in.readStringRequireUtf8();
      } else {
        in.skipField(tag);
      }
    }
    if (!chosen) {
      throw Code.BAD_REQUEST.because("invalid request: a " + type.getName() + " has no known kind");
    }
  }

  /** A group could nest without a bound. */
  private void skip(int tag) throws IOException {
    if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP) {
      throw new InvalidProtocolBufferException("it has a group, which proto3 lacks");
    }
    in.skipField(tag);
  }
}
