package dev.flotilla.check.call;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import dev.flotilla.client.Answer;
import dev.flotilla.client.Result;
import dev.flotilla.client.Sql;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hrana's pipelines as protobuf, for statements whose arguments and results are integers. It goes
 * by field numbers, so that it shares no generated class with the server.
 */
final class Protobuf {
  private static final int BATON = 1;
  private static final int REQUESTS = 2;
  private static final int RESULTS = 3;
  private static final int CLOSE = 1;
  private static final int EXECUTE = 2;
  private static final int STATEMENT = 1;
  private static final int SQL = 1;
  private static final int ARGUMENTS = 3;
  private static final int INTEGER = 2;
  private static final int OK = 1;
  private static final int ERROR = 2;
  private static final int MESSAGE = 1;
  private static final int CODE = 2;
  private static final int RESULT = 1;
  private static final int ROWS = 2;
  private static final int VALUES = 1;

  private Protobuf() {}

  static byte[] pipeline(@Nullable String baton, List<Sql> statements, boolean close) {
    ByteString pipeline =
        baton == null ? ByteString.EMPTY : field(BATON, ByteString.copyFromUtf8(baton));
    for (Sql sql : statements) {
      pipeline = pipeline.concat(field(REQUESTS, field(EXECUTE, field(STATEMENT, statement(sql)))));
    }
    if (close) {
      pipeline = pipeline.concat(field(REQUESTS, field(CLOSE, ByteString.EMPTY)));
    }
    return pipeline.toByteArray();
  }

  private static ByteString statement(Sql sql) {
    ByteString statement = field(SQL, ByteString.copyFromUtf8(sql.text()));
    for (Object argument : sql.arguments()) {
      long zigzag = CodedOutputStream.encodeZigZag64(Long.parseLong(String.valueOf(argument)));
      statement =
          statement.concat(field(ARGUMENTS, field(INTEGER, Field.newBuilder().addVarint(zigzag))));
    }
    return statement;
  }

  static Answer answer(byte[] body, int statements) {
    ByteString response = ByteString.copyFrom(body);
    List<Result> results =
        all(response, RESULTS).subList(0, statements).stream().map(Protobuf::result).toList();
    String baton = text(response, BATON);
    return new Answer(baton.isEmpty() ? null : baton, results);
  }

  private static Result result(ByteString result) {
    if (all(result, OK).isEmpty()) {
      ByteString error = one(result, ERROR);
      return new Result.Failed(text(error, CODE), text(error, MESSAGE));
    }
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (ByteString row : all(one(one(one(result, OK), EXECUTE), RESULT), ROWS)) {
      List<@Nullable Object> values = new ArrayList<>();
      for (ByteString value : all(row, VALUES)) {
        values.add(
            CodedInputStream.decodeZigZag64(read(value, INTEGER).getVarintList().getFirst()));
      }
      rows.add(values);
    }
    return new Result.Rows(List.of(), rows, 0);
  }

  private static ByteString field(int number, ByteString value) {
    return field(number, Field.newBuilder().addLengthDelimited(value));
  }

  private static ByteString field(int number, Field.Builder value) {
    return UnknownFieldSet.newBuilder().addField(number, value.build()).build().toByteString();
  }

  private static String text(ByteString message, int number) {
    return ByteString.copyFrom(all(message, number)).toStringUtf8();
  }

  private static ByteString one(ByteString message, int number) {
    return all(message, number).getFirst();
  }

  private static List<ByteString> all(ByteString message, int number) {
    return read(message, number).getLengthDelimitedList();
  }

  private static Field read(ByteString message, int number) {
    try {
      return UnknownFieldSet.parseFrom(message).getField(number);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
