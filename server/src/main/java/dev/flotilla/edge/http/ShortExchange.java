package dev.flotilla.edge.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Takes one connection's requests to their {@link Shortcut}s, and writes the answers. Whatever is
 * unusual about an answer makes it an ordinary {@link Exchange}'s.
 */
final class ShortExchange implements Shortcut.Responder, ResponseOutbox.Recipient {
  private static final byte[] OK = "HTTP/1.1 200 OK\r\n".getBytes(US_ASCII);
  private static final byte[] CONTENT_LENGTH = "content-length: ".getBytes(US_ASCII);
  private static final byte[] END_OF_LINE = {'\r', '\n'};

  // An overloaded node refuses as many queries as it answers, so that must cost it less.
  private static final Response REFUSAL = Response.of(QueryScheduler.OVERLOADED);
  private static final byte[] REFUSAL_HEAD =
      ResponseWriter.encodeLines(REFUSAL.head()).getBytes(US_ASCII);
  private static final Buffer REFUSAL_BODY = Buffer.wrap(REFUSAL.body());

  /** Its connection keeps room for the longest, for which nobody is charged. */
  private static final int MAX_HEAD_BYTES = 4 << 10;

  private final HttpServer server;
  private final HttpConnection connection;

  /** The server's one parser, for as long as it stands at this connection's request. */
  private @Nullable Head parsed;

  /** The head of a request that was not answered at once. */
  private final Buffer kept = new Buffer();

  private boolean awaitsAnswer;
  private boolean hasOrigin;
  private boolean isLast;
  private boolean untaken;

  ShortExchange(HttpServer server, HttpConnection connection) {
    this.server = server;
    this.connection = connection;
  }

  /** Null if the request is not one for a shortcut. */
  @Nullable Shortcut find(Head head) {
    if (head.isChunked()
        || head.sizeBytes() > MAX_HEAD_BYTES
        || head.contentLength() > Budget.SMALL_BYTES
        || head.isHttp10()
        || !head.keepsAlive()
        || head.expectsContinue()
        || head.isCompressed()) {
      return null;
    }
    parsed = head;
    try {
      return server.service().shortcut(head, this);
    } finally {
      parsed = null;
    }
  }

  void run(Shortcut shortcut, Head head, Buffer body) {
    parsed = head;
    hasOrigin = head.hasOrigin();
    awaitsAnswer = true;
    try {
      shortcut.serve(head, body, this);
    } catch (Failure failure) {
      send(failure);
    }
    parsed = null;
    if (awaitsAnswer) {
      head.copyTo(kept.clear());
    }
  }

  @Override
  public RequestHead request() {
    return new RequestHead(ownHead(), connection);
  }

  @Override
  public void chargeTo(Tenant tenant) {
    connection.tab.chargeTo(tenant);
  }

  @Override
  public boolean isAwaited() {
    return connection.channel().isActive();
  }

  @Override
  public HangUpCheck hangUpCheck() {
    return connection.hangUpCheck;
  }

  @Override
  public OptionalLong arrivedNanos() {
    return connection.arrivedNanos();
  }

  @Override
  public void send(Buffer fields, Buffer body) {
    send(200, server.responseHead().clear().put(OK).put(fields.array(), 0, fields.size()), body);
  }

  @Override
  public void send(Failure failure) {
    if (QueryScheduler.isRefusal(failure)
        && server.log().isSkipping(parsed == null ? ownHead() : parsed)) {
      server.refusals().add(this::sendRefusal);
    } else {
      send(Response.of(failure));
    }
  }

  private void sendRefusal() {
    Buffer head = server.responseHead().clear().put(REFUSAL_HEAD);
    server.log().skip(head);
    send(REFUSAL.status(), head, REFUSAL_BODY);
  }

  /** Adds the last fields to {@code head}. */
  private void send(int status, Buffer head, Buffer body) {
    onAnswer();
    server.countResponse(status);
    putDecimal(head.put(CONTENT_LENGTH), body.size());
    head.put(END_OF_LINE);
    if (hasOrigin) {
      head.put(Cors.ALLOWING_FIELDS);
    }
    isLast = server.isStopping();
    if (isLast) {
      head.put("connection: close\r\n".getBytes(US_ASCII));
    }
    head.put(END_OF_LINE);
    if (!server.outbox().add(this, head, body)) {
      ByteBuf whole = connection.channel().alloc().ioBuffer(head.size() + body.size());
      enqueue(
          whole.writeBytes(head.array(), 0, head.size()).writeBytes(body.array(), 0, body.size()));
    }
  }

  @Override
  public void deliver(ByteBuffer bytes, int from, int until) {
    int rest = from + connection.sendAtOnce(bytes, from, until);
    if (rest == until && !isLast) {
      connection.onFinished();
    } else {
      ByteBuf unsent = connection.channel().alloc().ioBuffer(until - rest);
      enqueue(unsent.writeBytes(bytes.slice(rest, until - rest)));
    }
  }

  @Override
  public void send(Response response) {
    try {
      onAnswer();
      connection.open(ownHead()).answer(response);
    } catch (RuntimeException bug) {
      // A part of some answer may have left.
      connection.onBroken(bug);
    }
  }

  /** Whether the client has yet to take an answer, which is charged to the budget meanwhile. */
  boolean holdsMemory() {
    return untaken;
  }

  private void enqueue(ByteBuf response) {
    int length = response.readableBytes();
    Channel channel = connection.channel();
    connection.beginResponse(response);
    channel.flush();
    ChannelOutboundBuffer backlog = channel.unsafe().outboundBuffer();
    if (!isLast && (backlog == null || backlog.isEmpty())) {
      connection.onFinished();
      return;
    }
    untaken = true;
    server.service().budget().hold(length);
    connection.patience().awaitTaking();
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(taken -> {
          server.service().budget().release(length);
          untaken = false;
          if (isLast || !taken.isSuccess()) {
            connection.close();
          } else {
            connection.onFinished();
          }
        });
  }

  private void onAnswer() {
    checkState(awaitsAnswer, "a request is answered twice");
    awaitsAnswer = false;
  }

  private Head ownHead() {
    return Head.of(parsed == null ? kept : parsed.copyTo(new Buffer()));
  }

  private static void putDecimal(Buffer out, int value) {
    if (value >= 10) {
      putDecimal(out, value / 10);
    }
    out.put('0' + value % 10);
  }
}
