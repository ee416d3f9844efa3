package dev.flotilla.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * As much of PostgreSQL's protocol as the workload needs, since its JDBC driver takes a thread for
 * each connection, and cannot pipeline. Each request is answered with a {@link Row}.
 */
final class PostgresCodec extends ByteToMessageCodec<PostgresCodec.Request> {
  private static final int VERSION_3 = 3 << 16;
  private static final int HEADER_BYTES = 5;

  sealed interface Request {}

  /** Statements that run as one transaction. */
  record Script(String text) implements Request {}

  /** A statement of one parameter. A connection prepares it once, under {@code name}. */
  record Prepared(String name, String text, int argument) implements Request {}

  /** The last row that a request gave, as text. It is empty if there was none. */
  record Row(List<String> values) {}

  private final Set<String> prepared = new HashSet<>();
  private final List<String> values = new ArrayList<>();
  private boolean greeted;
  private boolean ready;

  @Override
  protected void encode(ChannelHandlerContext context, Request request, ByteBuf out) {
    if (!greeted) {
      greeted = true;
      sized(out, () -> strings(out.writeInt(VERSION_3), "user", "postgres", ""));
    }
    switch (request) {
      case Script script -> sized(out.writeByte('Q'), () -> strings(out, script.text()));
      case Prepared statement -> execute(statement, out);
    }
  }

  /** Parse, if it is new here; Bind; Execute; Sync. */
  private void execute(Prepared statement, ByteBuf out) {
    if (prepared.add(statement.name())) {
      sized(
          out.writeByte('P'), () -> strings(out, statement.name(), statement.text()).writeShort(0));
    }
    byte[] argument = Integer.toString(statement.argument()).getBytes(UTF_8);
    sized(
        out.writeByte('B'),
        () -> {
          strings(out, "", statement.name()).writeShort(0).writeShort(1);
          out.writeInt(argument.length).writeBytes(argument).writeShort(0);
        });
    sized(out.writeByte('E'), () -> strings(out, "").writeInt(0));
    sized(out.writeByte('S'), () -> {});
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (in.readableBytes() < HEADER_BYTES
        || in.readableBytes() <= in.getInt(in.readerIndex() + 1)) {
      return;
    }
    byte type = in.readByte();
    ByteBuf body = in.readSlice(in.readInt() - Integer.BYTES);
    if (type == 'E') {
      throw new IllegalStateException("PostgreSQL: " + body.toString(UTF_8).replace('\0', ' '));
    } else if (type == 'D') {
      values.clear();
      for (int columns = body.readShort(); columns > 0; columns--) {
        values.add(body.readString(body.readInt(), UTF_8));
      }
    } else if (type == 'Z') {
      // The first "ready for query" answers the greeting.
      if (ready) {
        out.add(new Row(List.copyOf(values)));
      }
      ready = true;
      values.clear();
    }
  }

  /** Writes a body after its length, which counts itself. */
  private static void sized(ByteBuf out, Runnable body) {
    int start = out.writerIndex();
    out.writeInt(0);
    body.run();
    out.setInt(start, out.writerIndex() - start);
  }

  private static ByteBuf strings(ByteBuf out, String... strings) {
    for (String string : strings) {
      out.writeCharSequence(string, UTF_8);
      out.writeByte(0);
    }
    return out;
  }
}
