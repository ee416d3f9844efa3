package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Pieces;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes one response to a connection, no faster than the client takes it. */
final class Reply {
  private final Budget budget;
  private final Connection connection;
  private final @Nullable Pieces rest;
  private final CompletableFuture<Void> sent = new CompletableFuture<>();

  private Reply(Budget budget, Connection connection, @Nullable Pieces rest) {
    this.budget = budget;
    this.connection = connection;
    this.rest = rest;
  }

  /** Fails if the response was cut short, by the client or by its own source. */
  static CompletableFuture<Void> send(Budget budget, Connection connection, Response response) {
    Pieces rest = response.rest();
    Reply reply = new Reply(budget, connection, rest);
    connection.channel().write(response.head(), connection.channel().voidPromise());
    Blocks blocks = response.blocks();
    if (blocks == null) {
      reply.write(response.body());
    } else {
      reply.write(blocks);
    }
    return rest == null ? reply.sent : reply.sent.whenComplete((_, _) -> rest.close());
  }

  private void write(Blocks blocks) {
    int length = blocks.size();
    budget.hold(length);
    connection.awaitTaking();
    writeBlock(
        blocks,
        () -> {
          blocks.release();
          budget.release(length);
        });
  }

  /** One in each task, since the loop may have to encrypt it. */
  private void writeBlock(Blocks blocks, Runnable release) {
    ByteBuf block = blocks.take();
    boolean isLast = blocks.isEmpty();
    connection
        .channel()
        .writeAndFlush(isLast ? new DefaultLastHttpContent(block) : new DefaultHttpContent(block))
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
    Pieces more = rest != null && rest.hasNext() ? rest : null;
    ByteBuf bytes = Unpooled.wrappedBuffer(piece);
    int length = piece.length;
    budget.hold(length);
    connection.awaitTaking();
    connection
        .channel()
        .writeAndFlush(
            more == null ? new DefaultLastHttpContent(bytes) : new DefaultHttpContent(bytes))
        .addListener(write -> {
          budget.release(length);
          if (!write.isSuccess()) {
            sent.completeExceptionally(write.cause());
          } else if (more == null) {
            sent.complete(null);
          } else {
            writeNext(more);
          }
        });
  }

  private void writeNext(Pieces more) {
    connection.awaitService();
    completedFuture(more)
        .thenCompose(Pieces::next)
        .whenCompleteAsync(
            (piece, thrown) -> {
              if (thrown == null) {
                write(piece);
              } else {
                sent.completeExceptionally(Failure.of(thrown));
              }
            },
            // Not at once, or a source that is always ready would recurse and keep the loop.
            connection.channel().eventLoop());
  }
}
