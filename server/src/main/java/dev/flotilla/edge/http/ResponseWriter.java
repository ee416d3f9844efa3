package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Pieces;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one response to a connection, no faster than the client takes it. A download's next piece
 * is fetched only once its tenant has room for it, or thousands of slow ones would each keep one.
 */
final class ResponseWriter {
  private static final byte[] NOTHING = {};
  private static final byte[] LINE_END = {'\r', '\n'};
  private static final int SMALL_BYTES = 4 << 10;

  /** What is held for a download's piece while it is being fetched. Few are larger. */
  private static final int PIECE_BYTES = 512 << 10;

  private static final Duration ROOM_POLL = Duration.ofMillis(50);

  /** Without this, a download that has sent a piece would take its room again before any other. */
  private static final int LEFT_TO_WAITERS_BYTES = 4 * PIECE_BYTES;

  /** Two minutes, as a client has to take a piece. */
  private static final int MAX_POLLS = 2_400;

  private final Budget budget;
  private final HttpConnection connection;
  private final @Nullable Pieces rest;
  private final boolean chunked;
  private final CompletableFuture<Void> sent = new CompletableFuture<>();

  private Tenant tenant = Budget.NOBODY;
  private boolean isEndless;
  private int polls;

  private ResponseWriter(
      Budget budget, HttpConnection connection, @Nullable Pieces rest, boolean chunked) {
    this.budget = budget;
    this.connection = connection;
    this.rest = rest;
    this.chunked = chunked;
  }

  /** Fails if the response was cut short, by the client or by its own source. */
  static CompletableFuture<Void> send(
      Budget budget, HttpConnection connection, Response response, boolean withBody) {
    Pieces rest = response.rest();
    boolean chunked = withBody && HttpUtil.isTransferEncodingChunked(response.head());
    ResponseWriter reply = new ResponseWriter(budget, connection, withBody ? rest : null, chunked);
    reply.isEndless = response.isEndless();
    byte[] head = encode(response.head());
    Blocks blocks = response.blocks();
    if (withBody && rest == null && blocks == null && response.body().length <= SMALL_BYTES) {
      reply.writeSmall(head, response.body());
      return reply.sent;
    }
    connection.beginResponse(Unpooled.wrappedBuffer(head));
    if (!withBody) {
      response.discardBody();
      reply.write(NOTHING);
    } else if (blocks == null) {
      reply.tenant = response.tenant();
      reply.write(response.body());
    } else {
      reply.write(blocks, response.tenant());
    }
    if (response.isEndless()) {
      connection.beginEndless(() -> reply.sent.completeExceptionally(new ClosedChannelException()));
    }
    return rest == null ? reply.sent : reply.sent.whenComplete((_, _) -> rest.close());
  }

  private static byte[] encode(HttpResponse head) {
    return (encodeLines(head) + "\r\n").getBytes(ISO_8859_1);
  }

  /** All of a head but the empty line that ends it. */
  static String encodeLines(HttpResponse head) {
    StringBuilder text = new StringBuilder("HTTP/1.1 ").append(head.status()).append("\r\n");
    head.headers()
        .forEach(it -> text.append(it.getKey()).append(": ").append(it.getValue()).append("\r\n"));
    return text.toString();
  }

  /** Netty's pipeline costs more than the system call, so it gets only what the kernel leaves. */
  private void writeSmall(byte[] head, byte[] body) {
    int taken = connection.sendAtOnce(head, body);
    if (taken == head.length + body.length) {
      connection.patience().awaitTaking();
      sent.complete(null);
      return;
    }
    int ofHead = Math.min(taken, head.length);
    connection.beginResponse(Unpooled.wrappedBuffer(head).skipBytes(ofHead));
    write(Arrays.copyOfRange(body, taken - ofHead, body.length));
  }

  private void write(Blocks blocks, Tenant tenant) {
    int length = blocks.size();
    budget.holdAnswer(tenant, length);
    connection.patience().awaitTaking();
    writeBlock(
        blocks,
        () -> {
          blocks.release();
          budget.releaseAnswer(tenant, length);
        });
  }

  /** It writes one block in each task, since the loop may have to encrypt it. */
  private void writeBlock(Blocks blocks, Runnable release) {
    ByteBuf block = blocks.take();
    boolean isLast = blocks.isEmpty();
    connection
        .channel()
        .writeAndFlush(block)
        .addListener(write -> {
          if (!write.isSuccess()) {
            release.run();
            sent.completeExceptionally(write.cause());
          } else if (isLast) {
            release.run();
            sent.complete(null);
          } else {
            connection.channel().eventLoop().execute(() -> writeBlock(blocks, release));
          }
        });
  }

  private void write(byte[] piece) {
    write(piece, 0);
  }

  /** The kernel has taken the first bytes of the piece's chunk already. */
  private void write(byte[] piece, int taken) {
    Pieces more = rest != null && rest.hasNext() ? rest : null;
    int length = piece.length;
    hold(length);
    connection.patience().awaitTaking();
    connection
        .channel()
        .writeAndFlush(
            chunked ? chunk(piece, more == null).skipBytes(taken) : Unpooled.wrappedBuffer(piece))
        .addListener(write -> {
          hold(-length);
          if (!write.isSuccess()) {
            sent.completeExceptionally(write.cause());
          } else if (more == null) {
            sent.complete(null);
          } else {
            writeNext(more);
          }
        });
  }

  private void hold(long bytes) {
    if (bytes == 0) {
      return;
    }
    connection.tab.add(bytes);
    if (tenant.equals(Budget.NOBODY)) {
      budget.hold(bytes);
    } else {
      budget.holdAnswer(tenant, bytes);
    }
  }

  /** As {@link #writeSmall}, for the events that thousands of listeners may get at once. */
  private void writeLater(byte[] piece, Pieces source) {
    if (isEndless
        && piece.length > SMALL_BYTES
        && !budget.hasRoomForPiece(tenant, piece.length, /* canWait= */ false)) {
      // An event cannot be put off, but its listener can come back for it.
      sent.completeExceptionally(Failure.Code.OVERLOADED.because("too many events are unread"));
      return;
    }
    if (!chunked || !source.hasNext() || piece.length == 0 || piece.length > SMALL_BYTES) {
      write(piece);
      return;
    }
    byte[] size = sizeLine(piece);
    int taken = connection.sendAtOnce(size, piece, LINE_END);
    if (taken == size.length + piece.length + LINE_END.length) {
      writeNext(source);
    } else {
      write(piece, taken);
    }
  }

  private static byte[] sizeLine(byte[] piece) {
    return (Integer.toHexString(piece.length) + "\r\n").getBytes(ISO_8859_1);
  }

  /** An empty piece makes no chunk, since that would end the body. */
  private static ByteBuf chunk(byte[] piece, boolean isLast) {
    byte[] before = piece.length == 0 ? NOTHING : sizeLine(piece);
    String after = (piece.length == 0 ? "" : "\r\n") + (isLast ? "0\r\n\r\n" : "");
    return Unpooled.wrappedBuffer(before, piece, after.getBytes(ISO_8859_1));
  }

  private void writeNext(Pieces more) {
    connection.patience().awaitService();
    int reservedBytes = isEndless ? 0 : PIECE_BYTES;
    int wantedBytes = polls == 0 ? reservedBytes + LEFT_TO_WAITERS_BYTES : reservedBytes;
    if (!isEndless && !budget.hasRoomForPiece(tenant, wantedBytes, /* canWait= */ true)) {
      awaitRoom(more);
      return;
    }
    polls = 0;
    hold(reservedBytes);
    completedFuture(more)
        .thenCompose(Pieces::next)
        .whenCompleteAsync(
            (piece, thrown) -> {
              hold(-reservedBytes);
              if (thrown == null) {
                writeLater(piece, more);
              } else {
                sent.completeExceptionally(Failure.of(thrown));
              }
            },
            // Not at once, or a source that is always ready would recurse and keep the loop.
            connection.channel().eventLoop());
  }

  private void awaitRoom(Pieces more) {
    budget
        .after(ROOM_POLL)
        .thenRun(() -> {
          if (connection.channel().isActive() && ++polls < MAX_POLLS) {
            writeNext(more);
          } else {
            sent.completeExceptionally(new ClosedChannelException());
          }
        });
  }
}
