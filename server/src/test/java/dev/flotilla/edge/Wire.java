package dev.flotilla.edge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.HttpServer;
import dev.flotilla.sim.World;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A client's end of a connection to the server, as raw bytes. */
public final class Wire {
  private static final Pattern LENGTH = Pattern.compile("content-length: (\\d+)");

  /** A response that has a length. */
  public record Received(int status, String head, String body) {
    public JsonNode json() {
      return ApiJson.parse(ByteString.copyFromUtf8(body));
    }

    public String message() {
      return json().get("message").asText();
    }
  }

  public final EmbeddedChannel channel = new Socket();

  private final World world;
  private final Queue<ChannelPromise> unread = new ArrayDeque<>();

  /** One character for each byte. */
  private final StringBuilder inbox = new StringBuilder();

  private final StringBuilder unflushed = new StringBuilder();

  private boolean reading = true;
  private boolean isClosed;

  Wire(World world, HttpServer server) {
    this.world = world;
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ByteBuf bytes = (ByteBuf) message;
                if (isClosed) {
                  bytes.release();
                  promise.setFailure(new IOException("Broken pipe"));
                  return;
                }
                unflushed.append(bytes.toString(ISO_8859_1));
                bytes.release();
                unread.add(promise);
              }

              @Override
              public void flush(ChannelHandlerContext context) {
                inbox.append(unflushed);
                unflushed.setLength(0);
                context.flush();
              }
            });
    channel
        .closeFuture()
        .addListener(_ -> unread.forEach(write -> write.tryFailure(new ClosedChannelException())));
    server.serve(channel);
  }

  public static String request(
      String method, String path, String token, String body, String... headers) {
    return "%s %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s"
        .formatted(
            method,
            path,
            token,
            body.getBytes(UTF_8).length,
            Stream.of(headers).map(header -> header + "\r\n").collect(Collectors.joining()),
            body);
  }

  /** A WebSocket frame, masked with zeros. */
  public static byte[] frame(int type, byte[] payload) {
    ByteBuf frame = Unpooled.buffer().writeByte(type);
    if (payload.length < 126) {
      frame.writeByte(0x80 | payload.length);
    } else if (payload.length < 1 << 16) {
      frame.writeByte(0x80 | 126).writeShort(payload.length);
    } else {
      frame.writeByte(0x80 | 127).writeLong(payload.length);
    }
    return ByteBufUtil.getBytes(frame.writeInt(0).writeBytes(payload));
  }

  public Received call(String method, String path, String token, String body, String... headers) {
    send(request(method, path, token, body, headers));
    return receive();
  }

  public void send(String text) {
    send(text.getBytes(UTF_8));
  }

  public void send(byte[] bytes) {
    channel.writeInbound(Unpooled.wrappedBuffer(bytes));
  }

  /** While it is off, the server's writes do not complete. */
  public void setReading(boolean on) {
    reading = on;
  }

  /** As a client whose FIN has been sent, or is stuck: only a write to it shows that. */
  public void closeInSilence() {
    isClosed = true;
  }

  public Received receive() {
    String head = takeThrough("\r\n\r\n");
    Matcher length = LENGTH.matcher(head);
    byte[] body = take(length.find() ? Integer.parseInt(length.group(1)) : 0);
    return new Received(Integer.parseInt(head.substring(9, 12)), head, new String(body, UTF_8));
  }

  public String takeThrough(String end) {
    await(() -> inbox.indexOf(end) >= 0);
    return new String(take(inbox.indexOf(end) + end.length()), UTF_8);
  }

  public byte[] take(int count) {
    await(() -> inbox.length() >= count);
    byte[] bytes = inbox.substring(0, count).getBytes(ISO_8859_1);
    inbox.delete(0, count);
    return bytes;
  }

  /** Lets go of all that has arrived, so that it counts for no heap. */
  public void dropReceived() {
    inbox.setLength(0);
    inbox.trimToSize();
    unflushed.trimToSize();
  }

  /** Gives what arrived before the server closed the connection. */
  public String awaitClose() {
    await(() -> !channel.isOpen());
    return inbox.toString();
  }

  public void runFor(Duration duration) {
    world.runUntil(() -> pump(() -> false), duration);
  }

  private void await(BooleanSupplier condition) {
    world.runUntil(() -> pump(condition));
  }

  private boolean pump(BooleanSupplier condition) {
    do {
      while (reading && !unread.isEmpty()) {
        unread.remove().trySuccess();
      }
      channel.runPendingTasks();
    } while (reading && !unread.isEmpty());
    return condition.getAsBoolean();
  }

  /** As a real one, it has no options to set once it is closed. */
  private static final class Socket extends EmbeddedChannel {
    private final ChannelConfig closed =
        new DefaultChannelConfig(this) {
          @Override
          public <T> boolean setOption(ChannelOption<T> option, T value) {
            throw new ChannelException(new ClosedChannelException());
          }
        };

    @Override
    public ChannelConfig config() {
      return isOpen() ? super.config() : closed;
    }
  }
}
